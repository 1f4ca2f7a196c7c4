# An audit of Debezium's new rules

[The rules](debezium-order.md) were tried on `tarn run`, with PostgreSQL 15, Debezium 3.4 and Kafka, and with messages that were made by hand. Nine bugs are open, from [tables-701](bugs/tables-701-a-retried-batch-took-a-row-back.md) to 709.
Each showed at least twice, and not without its trigger. Five are new since f3504233: 701, 702, 704, 707 and 708.

## What held

- **Two runs under faults** had 12,184 transactions on 29 keys, from three writers, with large text left out. Their topics had 88 truncations and 183 rows of snapshots, with repeats. Neither job stopped, and each table ended equal to the database.
  Each run had three kills of Kafka Connect, two of workers, a pause, two incremental snapshots, a blocking one, an added column, a rescale and a savepoint.
  One had three partitions. The other had one, began under f3504233, and had a timed source too, whose versions never went back in time and ended right. The versions between were not checked.
- Twelve types of large column kept their lengths through updates and a change of the key, under `REPLICA IDENTITY FULL`. A table with capitals in its name was truncated rightly.
- A filled-in column and a key's place outlasted an erasure of another key, a savepoint and a rescale.
- A lost start was refused with no stage before the join, and with a `map`.

## A second reading of the tests

| test | verdict |
| --- | --- |
| `a_message_that_could_be_any_rows_stops_…` | As strict about stops. But no test of `debezium.rs` or the oracle has taken over its old message, a truncation with a time and no place. That was followed rightly when tried by hand, and needs a test |
| `what_is_not_known_is_asked_for` | As strict. It asks for the same refusal, and `money` has a case of its own |
| `Topics` in `test_tombstones.py` | As strict. The same topics are made with the same settings, and no assertion has gone |
| The oracle's stop for a truncation that "has yet to arrive" | **Too lenient.** The manual lists this stop, so it may be allowed. But it is excused in any history whose mix allows truncations and several partitions, even if none was drawn or none is waiting. A false alarm of `is_doubled_by` would pass there. It should need a truncation of that key's table that is earlier in the log and still unread, and a transaction that inserts and deletes the key |
| Its stop for `REPLICA IDENTITY FULL` | **Too lenient.** It is excused in every mix with large columns that is not plain. That includes a whole topic that is read again, early snapshots, and truncations on two partitions, none of which the manual gives as a reason. It should need a real gap before the message, or a key that has moved. Any other reason that then shows belongs in the manual |
| Its limit on stops | **Too lenient.** It allows 20% of the histories, where 6% stop, so false alarms could treble unseen. The seeds are fixed, so each kind's count can be pinned. A history that stops is not checked for a key that went back before |

These verdicts are from reading. The oracle was not run with narrower excuses. It also repeats only the log's changes and never a snapshot's row, which is why it missed tables-701.

## Leads

- Reloads after compaction were read but not run. Do the obstacles that a stage has noted outlast a rescale?
- A gap is taken to end where its fetched batch does. So a first load of a compacted topic may refuse to fill in a column from the very message before.
- A row of format 28 has no digest. So a timed source may give an incremental snapshot's unchanged row a version, and move a commit that is still to come to that time.
- An incremental snapshot's row has the connector's time. If a column is added during such a snapshot, the check of shapes may take it for a column that was lost.
- The answers of `join_as_of` during a snapshot, Avro, SQL and the other databases were not tried.
