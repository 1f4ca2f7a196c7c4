# core-803: an erasure overflows the disks, and begins again

**Found by** a test of erasures on small disks, with real processes, at ab14c33d. It is open.

**Showed.** Each worker's disk had 3.6 times the size of its primaries, which is enough by [the guide](../../docs/operations.md#disks), and was under 72% full. The status had no warning, and there was no fault.
One `tarn erase` then cost 25 to 33 deaths for lack of space and 17 to 19 rollbacks in 50 s, and did not end in that time. That was so in three runs of three. No output was lost.
With `--state-only`, or with disks of 4.1 times that size, the erasure ended in seconds. [The guide to erasure](../../docs/editing.md#when-the-key-has-left-the-disks) says that the disks hold the state twice, but a full disk should only pause the job or evict a worker.

The disks were small and in memory, so the reserve of 32 MiB was soon used up. A real disk that is large and slow was not tried. The bulk load before the erasure also ended a worker for lack of space in some runs, while a slow load only paused the job.

**Cause.** This is from reading the code. A worker with a full disk takes no live step, but the merges that an erasure asks for go on (`next_merge` in `tarn-state/src/store/merging.rs`), and the last checkpoint's files stay beside the new ones.
The leader begins the rewrite again after each change of roles (`purge` in `tarn-coordinator/src/operations/purge.rs`), and never asks whether the disks have room.

**Likely fix.** Refuse the rewrite unless each worker has room for its replicas once more, and say how much is missing. Have merges and copies wait below the reserve.

**Test.** There is none yet, since it needs file systems of its own. These steps show it.

1. Mount a tmpfs of 400 MiB on each of three workers' folders. Run a job with `--parallelism 3 --memory 128MiB --checkpoint-interval 10s`, which keeps 50 kB of incompressible state for each key.
2. Send 7,000 keys, and take a checkpoint.
3. Erase one key, and watch the rollbacks in the status.
