# A backfill's boundary is declared

## The problem

At 519d9e4a a backfill guessed which field was the id, from the names and values of its first 4,096 rows. With no id it went by each record's time and text.
Two faults were left, and no rule within one task could end either. A row whose text had changed on export looked like another record, and counted twice.
A row stood for two equal records in two partitions, and the patch for that set sound records aside unless the message's key happened to equal a field.

## Options

| option | verdict |
| --- | --- |
| Fold case and trim text before hashing | One more guess. A masked card or a mapped code still counts twice, and every stored hash would change |
| Shuffle by the record's hash, so that one task sees all twins | Another plan for every job that may start from a backfill. It does nothing for other text |
| **Ask: an id, `--until`, or `--no-overlap`** | Chosen. It costs one flag where no field is called `id` |
| Under a declared id, skip a record whatever its values | It would end the doubt about rounded rows. But files with one row for each order pass every check, and a later update of an order would be dropped in silence. Such a record is still set aside |
| Let an id repeat, and go by id and time | A sensor's `id` is no record's id, and twins would be lost again. Two different rows with one id refuse the backfill, unless it has `--until` |
| For an old boundary with no id and no `--until`, still skip equal records at a parallelism of 1 | It is right, but keeps code that no new savepoint needs. Every record among such rows is set aside, and the backfill must be run again |

No hash and no stored layout has changed. `Twins`, the flag for a shared source and the names that all rows had are still written, and are not read.
The hash of a record's text stays, since the stored rows are sorted by it.

The ids are checked as the rows are read, before the job runs and calls any service. The check keeps the first 4,194,304 ids, and compares every row with those.
If an id repeats only among later rows, the live job goes by id and time.

## Wrong guesses

- That `--until` is exact. An export that rounds times to the nearest second gives a record from 0.3 s before `--until` a row at that very time. The backfill left the row out, and the live job skipped the record.
  Records in that last unit of time are now looked up. With an id they are counted. With none they are set aside.
- That such a record may be skipped if it has the text of a row of the second before, which is what a truncating export leaves. But a card may pay twice in two seconds, and a rounding export then leaves the same rows. The second payment was lost in silence.
  It is now set aside. That has a price: with no id and an export that truncates, the records of the last second become dead letters, or stop a job that has none. The remedies are an id, or times in full.
  To keep the hashes of the rows at `--until`, and doubt only a record that resembles one, would spare most of those. But an export that was itself cut at `--until`, after its rounding, has no such rows.
- That under `--until` a record which resembles a row is that row's, however late it was sent. An order's update keeps the order's id, and often its time. It was skipped, since the first message had been skipped by its timestamp and had left the row unspent.
  A record that was sent after the backfill began is now skipped only if it equals a row.
- That a field called `id` comes from the files. With a default such as a new UUID and no such column, every row has an id of its own, and none matches. The first row is now decoded twice.
  A constant default passes that, and `--until` lets ids repeat. So under `--until` an id shows a record to be new only if no two rows share one.
- That any record from before `--until` which resembles no row is in doubt. One with the stand-in time 0 would then stop the job at any later date. No row can be older than the first.

## Tests

`test_backfill_boundary.py` exports random records through eight writers, of which three change times, amounts or case. It sends them with no keys, with twins, under each declaration, at a parallelism of 1 and 3.
`test_saved_starts.py` goes on from boundaries that 519d9e4a made with a guessed id, with `--until`, and with neither.

## An update in the last unit of time

One loss outlived that design. Under `--until`, with ids that no two rows share, a record of the last second was skipped if any row had its id. If it was the id's first update, and the export had rounded its time up to `--until`, no row had counted it.

| option | verdict |
| --- | --- |
| Set every such record aside | Right, but a truncating export is the usual one, and its whole last second would become dead letters |
| Compare the record with the row apart from its time | An export rounds other times too, and an update may change nothing else |
| Spend a row on each skipped record, so that a second one finds it spent | It hashes the whole backlog, and fails where the stream begins after the first record |
| **Note which ids have a row at the last time (kept)** | Only such a row can be a last-second record's own. The first record that could have made it spends the note |

The notes are more hashes among the known rows, so no layout changed. One more says that a boundary has them. An earlier release's boundary does not, and sets such a record aside.
The test tries every pair of times around the end, with both ways of rounding.
