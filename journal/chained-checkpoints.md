# Chained checkpoints

**This has been replaced by [one way to copy state](one-way-to-copy.md).**

**The problem.** A standby writes its own files, so once it is promoted the object store has none of them. Its first checkpoint had to wait for its whole
state: about 195 s for 15 GB at the top rate (computed). With a crash every few minutes somewhere in the job, no checkpoint would have completed. A trade, a handover
and a rollback from a standby's local copy all have the same effect.

## Options

Only the last was built. The others were turned down on paper.

| option | |
| --- | --- |
| Send the primary's files to its standbys, so that both have the same | Every compaction would cross the network, and a standby needs its cache warm as well |
| Have standbys upload too | Twice the traffic and the storage, always |
| Keep the tables or dumps written since the checkpoint, and list those after its files | They pin disk on every copy. A first sweep, a rewrite or a spill is the whole state, and leaves out deletions. A standby that was copied since the checkpoint has no such files |
| Keep the chunks of every cut since the checkpoint | A hot row is in each of them, 150 times an interval |
| **Keep the keys that have changed, and read their rows out of the snapshot when they are needed** | Built |

Every copy logs a key when its row becomes dirty. That is a few bytes of memory for each changed row and no disk, and the rows are read only by a primary that
needs a chain. Its part then lists the base's files and *deltas* of whole rows and deletions. A restore opens the former and applies the latter in order, so it does not matter
whether either state had spilled. Meanwhile the primary's own files go up in the background, at 80 MB/s for each worker and store, and a later part lists those instead.
Flink's changelog backend has the same shape, and calls that materialization. [Pruning](checkpoint-pruning.md) has its own page.

A key too many does no harm, and that is what removes the special cases. A snapshot takes its log along to a new standby. A stale copy that returns is sent every row in which
it might differ, and logs those as it would any change. A restored state starts an empty log at its checkpoint, and names the objects that it came from as they are.

**When to chain.** A chain sends the changed rows twice, so a new primary makes one only if the store lacks twice as much as has changed, and more than
could go up unnoticed. Once the store has caught up, it must lack eight times as much, so that ordinary compactions go up as before.

## Measured

`large-state --unconfined --embedded --state-mb 700 --rate 3000 --faults 6 --warm-up 30s --checkpoint-interval 10s -- --checkpoints s3://… --memory 300MiB`, with
MinIO, at `5e7d5c5`. Three workers, the clients and the store shared a busy 32-core VM, with six cores for all but MinIO and every file in memory. The state was about 2.5 GB, of which
about 60 MB changed in an interval. Every verdict was right.

| kill | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| until a checkpoint that began after it was complete | 9.7 s | 8.4 s | 7.2 s | 5.5 s | 3.0 s | 5.0 s |
| uploaded by all workers while that one waited | 185 MB | 71 MB | 62 MB | 63 MB | 71 MB | 111 MB |

The two checkpoints before the first kill uploaded 170 and 205 MB, compactions included. The victim's primaries were about 800 MB each time, and 4.4 GB went up in the
background in all. The code before chains was not run this way.

**A wrong guess.** At first a primary whose files were all in the store never chained. `bench/results/chained-checkpoints.jsonl` has three such runs before the one above, made while
RocksDB still merged a whole state at once. In two, a checkpoint after a kill uploaded 759 to 1,596 MB, and one came 18.8 s after it. One with no kill before it uploaded 776 MB, the size of a task,
so we blame those merges, but did not confirm it.

## Limits

- A chain takes at most 64 checkpoints, and deltas as large as the state. After that the checkpoint waits for the primary's own files. So a restore at most doubles, but a task
  that never keeps one primary for long enough to materialize will in the end hold up checkpoints.
- The log gets a sixteenth of the worker's memory, an eighth of the state's size, and 48 MiB at most. A copy that has had to drop keys uploads its files.
- Until a chain is replaced, the store holds the task twice.
- A delta costs one read of RocksDB for each key. Those rows were written lately, so they should be in the page cache, but that has not been timed on a slow disk.
- A task that an upgrade renumbers into another of several stores uploads everything.
