# core-803: an erasure overflows the disks, and begins again

**Found by** a test of erasures on small disks, with real processes, at ab14c33d.

**Showed.** Each worker's disk had 3.6 times the size of its primaries, which is enough by [the guide](../../docs/operations.md#disks), and was under 72% full. The status had no warning, and there was no fault.
One `tarn erase` then cost 25 to 33 deaths for lack of space and 17 to 19 rollbacks in 50 s, and did not end in that time. That was so in three runs of three. No output was lost.
With `--state-only`, or with disks of 4.1 times that size, the erasure ended in seconds. [The guide to erasure](../../docs/editing.md#when-the-key-has-left-the-disks) says that the disks hold the state twice, but a full disk should only pause the job or evict a worker.

The disks were small and in memory, so the reserve of 32 MiB was soon used up. A real disk that is large and slow was not tried. The bulk load before the erasure also ended a worker for lack of space in some runs, while a slow load only paused the job.

**Cause.** This is from reading the code. A worker with a full disk takes no live step, but the merges that an erasure asks for go on (`next_merge` in `tarn-state/src/store/merging.rs`), and the last checkpoint's files stay beside the new ones.
The leader begins the rewrite again after each change of roles (`purge` in `tarn-coordinator/src/operations/purge.rs`), and never asks whether the disks have room.

**Fix.** Before the rewrite, the leader asks each worker whether it has room for its whole replicas once more, beside its reserve. The erasure waits until all have, and says which disk lacks how much.
Merges and copies still do not wait below the reserve, so space that something else takes meanwhile can end a worker, as in [core-802](core-802-full-disks-fail-the-job.md). Workers that share a disk each count all of its free space.

**Cost.** It asks for what the guide does, which is more than the luckiest order of copies needs. By that count the disks of 4.1 times the primaries would wait too.

**Test.** `test_an_erasure_waits_for_room_to_rewrite_the_files` in `python/tests/test_erasure_room.py`. With disks of 400 MiB, the steps that first showed it now cost no death and no rollback.
