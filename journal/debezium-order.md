# Which of Debezium's messages count

## The problem

Against the real connector, a table went wrong in silence in seventeen ways ([clients-501](bugs/clients-501-a-waiting-insert-was-dropped.md) and those after it). There were three faults of design.

1. One stored position was a key's order, its version's time and its row's origin. It mixed two changes' numbers, lent itself to tombstones, and was erased by snapshots.
2. The rest of Tarn took the stage `NAME-rows` for the job's own state, and so passed over its tables.
3. Each message was trusted to be a whole row of the same table.

## The rules

Applying a repeat is wrong for a moment, since Kafka Connect repeats all later changes after it. Dropping a change is wrong for good. So **a key's last message decides its row, unless one real change proves it a repeat.**

| rule | without it |
| --- | --- |
| A place is a change's own time and place in the log. At an equal `lsn`, a write follows a deletion | clients-501, 510 |
| A change is dropped only if both numbers are no later than the key's place, or than its table's last truncation | A clock that is set back, or a restored database, loses changes |
| A snapshot's row is applied, and leaves the place as it is | clients-504 |
| A message with no place that deletes a row clears the place. A tombstone is dropped only if the key's last message was a dropped deletion, with no gap since | clients-517 |
| A truncation is never dropped. It deletes each of its table's rows that is not surely later | clients-503, 506 |
| Between partitions the timestamps decide, unless two places do | clients-505 |
| A message at or before the key's last offset is being read again, and the key starts afresh | clients-508 |

These options were weighed in a model of one partition, with 3,000 histories each, before any code was written:

| option | result |
| --- | --- |
| Arrival alone | Never wrong at the end, but a plain repeat takes the table back in 2,876 |
| The commit's time first | 654 wrong, with a clock set back |
| The maximum of both numbers | 1,339 wrong, with a restored database |
| `source.sequence` | Not modelled. Its first number can be null, a restore resets it, and format 28 lacks it |
| **The rules above** | None wrong. With a clock set back, an old row shows for a moment in 522 |

## The oracle

`crates/tarn/tests/debezium_oracle.rs` draws a database's transactions, the connector's repeats and snapshots, and Kafka's partitions and compaction, for four databases. The table must end equal to the database, unless the job stops for want of `REPLICA IDENTITY FULL`, or because a key is inserted and deleted while a truncation waits in another partition.
Where every repeat shows that it is one, no key may go back.

| code | histories | wrong | stopped |
| --- | --- | --- | --- |
| The old rules | 1,000 | 283 | 93 |
| The first draft | 2,000 | 8, of which some were stops that the oracle did not yet allow | 139 |
| The second | 50,000 | 9 | 3,065 |
| The present rules | 50,000 | 0 | 3,062 |

It was then made stricter. It repeats batches with a snapshot's rows, renames tables and sends the source back, and a stop must name a message that has the manual's reason for it.
The code of those last 50,000 failed 4 of its first 1,000 histories, and a later one showed [clients-801](bugs/clients-801-a-repeat-after-a-snapshot.md). The present code passes 3,200, of which 204 stop. It has not had 50,000.
Its first runs met stops that the manual had not listed, and those were allowed and not mended: an update with a column left out comes after its row's deletion or truncation, and nothing proves it old. An update of a restored database looks the same.

It has no exports and no timed source. Those have tests of their own.

Each kind of message was also taken from the real connector for PostgreSQL. MySQL 9.6 with GTIDs and Debezium 3.4.1 was tried once, without schemas: eleven types, a truncation, an update of the key, and a repeat of all of it.
The table ended equal to the database, and no key went back. MariaDB, SQL Server and Oracle have met only messages that were made by hand.

## Stored state

Format 28's two maps are read where the new ones lack a key, and a key moves at its next message. A truncation and an erasure visit all four. So no migration is needed, and a large table pays for none at its start.
By its fields, a row costs about 60 bytes more. The cost in time was not measured. Format 28 left a key's deletion beside its next row, so both are removed together.

## Guesses that were wrong

| guess | what was found |
| --- | --- |
| `--start-at` must clear the stage's places | The offsets already show that a message is read again, so nothing has to tell the stage |
| A dropped repeat need leave no trace | If the topic is read again, compaction may have left only that copy. The oracle found this |
| A repeated tombstone is at the offset right after its deletion | Not if other keys' messages come between, as an older test has them. Only a gap leaves a doubt |
| Either copy of a truncation will do as the last one | The second may arrive first, and must still outdate what was repeated before it. With a tie of milliseconds between partitions, that showed in 9 of the oracle's first 50,000 histories |
| The boundary of a backfill need only judge a tombstone by its message's time | That [loses the row](bugs/clients-513-a-tombstone-before-until.md) of a key that is deleted and inserted just before `--until` |
| An update whose `before` has a column has no placeholder in it | `before` has defaults for the columns that a replica identity lacks |
| After a gap, no earlier row may ever fill a column | Only messages that were in the partition at the gap can have replaced one. The wider rule would have stopped jobs for good after any first load |
| MySQL's place includes `row` | A real server's truncation carried that of an earlier statement, and an equal place is harmless to apply |
| A first offset of 0 shows that a compacted topic has its table | Not if a key has been [in two places](bugs/services-503-a-reload-brought-keys-back.md) |

## What no table by key can know

Each of these is two histories with the same messages and different tables, so any rule is wrong for one.

- A new change that is earlier by both numbers is, byte for byte, a repeat.
- Without `before`, an update to the placeholder's text is an update that leaves the column out.
- Without schemas, a null in place of a `smallint[]` is that of an `int[]` which was set to null. Refusing both would stop ordinary jobs.
- Once compaction has removed a deletion, its tombstone does not say which of a deferrable key's two rows has gone.
