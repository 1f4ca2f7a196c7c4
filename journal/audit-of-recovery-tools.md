# Checking going back, `tarn recover` and shared imports

This check was made at 446ea3de, with Python jobs as real processes on three shared cores. It read the code behind each promise, tried the likeliest ways to break it, and then ran random operations with faults.

## What it found

All eleven bugs are open. Each has a control that leaves out its trigger and passes, and a test that is expected to fail.

| where | bugs |
| --- | --- |
| Going back | [A leftover `--from` is carried out unasked](bugs/tools-609-a-leftover-from-after-a-failed-import.md), and [a source's input is skipped](bugs/tools-610-going-back-moves-a-sources-start.md) |
| Idempotency keys | They change for [a source that a savepoint lacks](bugs/tools-601-new-keys-for-a-source-that-a-savepoint-lacks.md), after [an import alone](bugs/tools-602-new-keys-after-an-import-alone.md), and after [a lost part](bugs/tools-603-new-keys-after-a-lost-part.md) |
| `tarn recover` | It can leave [no broadcast state](bugs/tools-607-no-broadcast-state-after-recover.md) or [a `reorder` that waits](bugs/tools-604-an-emptied-reorder-waits-for-good.md), and [two large parts defeat it](bugs/tools-605-two-large-parts-defeat-recover.md) |
| Others | [A launcher on etcd refuses its own version](bugs/tools-608-a-launcher-on-etcd-refuses-its-own-version.md), [a share may be in another store](bugs/tools-611-a-share-in-another-store.md), and [a wrong certificate is taken](bugs/tools-606-a-wrong-certificate-is-taken.md) |

Four of them have one root. A source's origin and starting offsets are kept only in its tasks' metas, so they are chosen anew whenever it goes on without those.

## What held

- **Random operations.** Four runs had 74 attempts at rescales, drains, savepoints, moves and going back, with checkpoints and savepoints in MinIO or the S3 stand-in. Most met a fault: a killed process, a killed launcher, lost disks, or a bucket that was paused or killed.
  The job had values, collections, timers, a table and broadcast state. All 234,000 outputs were right, and none was missing. Only one of the runs, with 48,000 outputs, never went back, so only that was checked for repeats. It had none.
- **Shared imports.** Three of those starts, on Kafka and etcd, had three shares. One share of each was killed at a random moment and run again.
- **Damaged checkpoints.** In 15 runs, one or two tasks had missing, cut or changed files, or a changed part, and all disks were lost. Some recoveries met a kill, and each was followed by a rescale. Every other task kept its exact state, and every task had the broadcast state.
- **A spare coordinator with another authority's certificate** did not keep a sound spare from leading, in one run.
- **A savepoint through the next version's coordinator,** before its workers were up, waited for the reshaping and was right, in one run.

## Leads that were not tried

- After a source's task has lost its part, its siblings have another origin. A savepoint takes the highest and a rescale the last, so sound partitions may get new idempotency keys at a later going back.
- A table's source that has lost its part reads old entries under a new origin. Those may beat newer entries of other partitions.
- An import that has been stored and not yet used is replaced without consent by any new `--from`, even if it has not failed.
- Under `tarn run --kafka`, an upgrade for an output's new partitions gives the launcher an id, so tools-608 may need no etcd there.
- An expired certificate is also taken in place of a sound one, though with a warning.
- Rust and SQL jobs, PostgreSQL sinks, several checkpoint stores, and state that is large enough for lazy copies were not tried.
