# Checking the refusals of upgrades, and SQL rules that fill

This check was made at 6965e4c3, with an unoptimised build as real processes on the embedded log, on three shared cores. Some cases also ran on ab14c33d.

## What it found

All eight bugs were open when this was written. Each has a control that leaves out its trigger and passes, and a test that is expected to fail.

| where | bugs |
| --- | --- |
| Pairing stages | [A rule that takes another's label takes its state](bugs/edits-803-a-label-outranks-the-rest.md) |
| Filling | [A new frame sums the nulls of a new aggregate](bugs/edits-805-a-sum-of-a-new-aggregate.md). [Taking partial values back](bugs/edits-801-partial-taken-out.md) empties full frames, and [a shortened lag](bugs/edits-804-a-lag-that-was-shortened.md) ends the filling too soon |
| Refusals that are missing | [A column is used too soon](bugs/edits-806-used-too-soon.md), and [a rule crosses a sort](bugs/edits-808-two-rules-of-one-stream.md) |
| Refusals that are false | [A stage between two joins of one table](bugs/edits-807-a-stage-between-two-joins.md) must be discarded, and [a column of two new fields](bugs/edits-802-two-new-columns.md) holds up every upgrade |

## What held

- **Filling under faults.** Two SQL jobs each had six upgrades, which added a frame or a window, shuffled the rules and drew a parallelism. Each had three workers killed. All 14,050 rows came once, and were exact or null. No frame was null once it was full.
- **Expressions.** `tarn sql check` accepted and refused the same of 57 queries as at ab14c33d. They had brackets, guards and odd literals in keys, conditions and joins.
- **Messages' keys** reached the output of a rule without state, also in a union with a frame. They were not among the columns of a dead letter or a late row.
- **The end of a backfill.** Twelve jobs had timers by the clock before or behind sorts and windows. No record was late or dated at the end of time.
- **`tarn erase --all-stages`** took a row from Debezium out of its source and its as-of join without asking, in SQL and in Python.
- **Debezium's keys and listed columns.** In `TestRun`, 65 pairs of a type and a key differed from ab14c33d only where half of a key had been read. Seven listings with `added` were taken.
- **Debezium's snapshots.** Nine runs had commits behind blocking and incremental snapshots and a killed worker, and seven of them had batches that were written twice. All 6,480 answers of an as-of join were the database's. At ab14c33d, one of those runs gave 10 wrong answers.
- **A gateway that leaves.** Four gateways had a silent connection, half of a header, half of a body or a finished call. Each exited within 7 s of SIGTERM.

## Leads that were not tried

- `--from` with `--start-at earliest` gives a new stage all of its stream, but it seems to fill all the same.
- A row that is over an hour ahead of the clock moves no watermark, so a new frame may miss it with no mark.
- Any job with the savepoint's name counts as its own. So a model that was set on a staging job may give way to a later one from production.
- Truncations, rejects, Rust's readers and a table writer's read mark were only read.
