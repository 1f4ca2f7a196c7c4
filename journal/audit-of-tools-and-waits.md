# Checking the operator's tools while records wait

This check was made at ab14c33d, with Python and SQL jobs as real processes on the embedded log, on three shared cores.

## What it found

All nine bugs are open. Each has a control that leaves out its trigger and passes, and a test that is expected to fail.

| where | bugs |
| --- | --- |
| Upgrades | [An output can move past a sort](bugs/tools-808-an-output-moves-past-a-sort.md). The discard that a refusal advises can [leave a table empty](bugs/tools-805-a-table-behind-a-window-stays-empty.md), or [fail a join that is kept](bugs/tools-809-a-kept-join-fails-on-old-changes.md) |
| `--start-at` | It makes a source seem new, so [an `INSERT` may move](bugs/tools-804-a-start-lets-an-insert-move.md) and [new features count as full](bugs/tools-803-a-start-ends-the-filling.md) |
| The end of a backfill | [Timers by the clock are dated at the end of time](bugs/tools-802-timers-after-the-last-row.md), and [a `reorder` drops what it holds](bugs/tools-806-a-backfill-drops-what-waits-its-turn.md) |
| Fixes since f3504233 | [A cached value outlives an edit](bugs/tools-801-a-cached-value-outlives-an-edit.md), and [a moved job loses its model](bugs/tools-807-a-moved-job-loses-its-model.md) |

## What held

- **Random operations.** Sixteen Python jobs and nine in SQL each had five chains of sorts, frames, windows, sessions and joins. Those in Python also had event-time timers, collections and features.
  Between batches of input they were rescaled, upgraded, stopped, moved, killed, or started from a savepoint, at times with its own tables imported. Upgrades added and removed a `key_by`, a lookup or a merge function, or shuffled the rules.
  Eight began from a backfill, and there were 22 discards of an as-of table with its source. In eight jobs, 34 workers were killed while the job was stopping or reshaping. All 21,187 rows equalled those of one backfill of the whole input.
- **Erasures.** Fifteen of those jobs had a key erased from all stages. Its later rows were those of a run without its earlier records. After the 14 erasures that were searched, no file but the embedded log had the key.
- **`tarn state set --window`** set just the window that it named, in ten kinds of window and session, four of them across a change of the clocks. So it did after a start from a savepoint with another parallelism.
- **[time-706](bugs/time-706-a-clock-timers-output-is-late.md).** No timer that was due before the last row gave a late record, also behind a sort or a `reorder`, with `--clock-step` and with `--save`.
- **[upgrades-704](bugs/upgrades-704-a-number-of-numpys-before-its-import.md).** Seven of NumPy's types, which a stage imported as it ran, went through kills, a rescale, an upgrade and an edited savepoint.
- **[upgrades-705](bugs/upgrades-705-a-time-without-seconds.md).** `12:00` and `12:00Z` are cast as in DuckDB. `12:00+01:00` and `12:00 UTC` give null, though DuckDB takes them.

## Leads that were not tried

- The fix of [upgrades-703](bugs/upgrades-703-an-unchanged-script-has-new-hints.md) was only read, since no build of f3504233 was at hand. It excuses the fields of a class that has an unknown hint, but not those of a class within that one, which the old plan lacks too.
- A start from a live job's savepoint with `--start-at` seems to drop a backfill's boundary along with its source's place.
- An imported timer by the clock that is overdue and has no `time_us` may fire before the first watermark, and so be dated in 1970.
- A timer by the clock behind an idle stream is dated by that stream's old watermark, and may be late after a union.
- An edit that a stop has left staged keeps its key in its task. A later erasure may miss that, if an upgrade has moved the stage to another task without a rescale.
- Kafka, etcd, buckets, Rust jobs, state on disk and `tarn recover` were not tried.
