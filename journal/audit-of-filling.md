# Checking features that fill, and Debezium's erasure

Somebody who wrote neither tried them as a user would, and held each answer to a count of all that had been sent.

## Features that fill

What [the design](filling-features.md) had aimed at held: one upgrade or start from a savepoint or a backfill, and then takeovers, rollbacks and rescales. The wrong answers were all beside that path.

| what the user does | got | truth | cause |
| --- | --- | --- | --- |
| Kills the job, lengthens a range from 1 day to 30, and starts it again, with or without `unknown` | 59 | 401 | A job that was not stopped takes the edit for fixed code, and only a reshaping looked at what features need |
| The same, with a new feature | 1 | 25 | The same |
| Lengthens a range from 1 hour to 24, and sends a record that is 20 hours late | 17 | 50 | The range was within the old range and `lag`, so nothing was noted. But a late record needs its `lag` on top of the new range |
| Lengthens a range from 24 hours to 48, and then to 72 | 104 | 146 | The plan says how much history a version would keep, and not how much it has yet |
| Raises `lag`, and then the range | 32 | 201 | The same |
| Adds a feature under `partial`, and then changes to `unknown` | 1 | 11 | Nothing was noted under `partial` |
| Adds a feature under `unknown`, and imports the savepoint's own table, as after mending a row | 1 | 3 | An import counts as all the history of every feature, even of one that no row names |

**The first trial missed those that lengthen a range.** Its keys had 20 records, and a key drops nothing until it has had over 32. So the history was there by luck. The design's own seeded test has such quiet keys too, since their answers are exact.

**After [the fix](filling-features.md),** 90 series of 14 upgrades had counts, sums, distinct counts and quantiles, on busy, quiet and idle keys, with late records. None of 95,846 values lacked a record.
None was `None` once its range had passed, or in a feature whose range and `lag` had never grown.

## Debezium's erasure

Jobs in Rust and Python had keys that were numbers, text and pairs, and 4,000 rows, so that each shard's map had several. Fifty keys were called `tarn-shard-N`.
Four erasures of 500 keys came between random changes, a takeover, a rollback, a doubling, a start from a savepoint at a third of that parallelism, and a truncation.
In all eight runs the table equalled a model after each. Two of them also searched every file, and found erased keys and columns only in the embedded log, which has the input and the output.

**One thing is open.** An erased row's next update cannot be read if it leaves out a large column, since the copy is gone. That fails a job without dead letters.
To pass over such an update, Tarn would have to remember that the key was erased, which is what an erasure forbids.

## Stand-ins

No round of the audit would have had more than a chance [stand-in](stand-ins.md), since its three brokers all have every partition: a frozen one stops the output along with the coordinator.
The new round has the brokers' firewalls drop each packet that begins an `InitProducerId`. Meanwhile a worker's batches are held, a follower lags, the worker is paused and returns, and half the time another fault or a stop follows.
Before the change was merged, seven such rounds had 175 faults and 251 stand-ins, and no breach. No fault was planted in the stand-in, so nothing shows how often a late batch really met its heir's.
