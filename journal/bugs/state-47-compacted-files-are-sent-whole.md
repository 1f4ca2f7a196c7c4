# state-47: files that compaction has written were sent whole

**Found by** the fault case `pause-and-return`.

**Showed.** In `pause-and-return`, a worker that held 110 MB was sent 34 MB after a short pause. Before [files were shared](../one-way-to-copy.md), it was sent only the rows that had changed.
A new primary's first checkpoint can be large in the same way. No answer is wrong.

**Cause.** Compaction puts unchanged rows into new files, and whoever lacks a file is sent all of it. The counter `compacted_bytes` was added to see that. These are three runs of each case, on a crowded machine.

| case | returns | compaction in the seconds before | sent |
| --- | --- | --- | --- |
| `pause-and-return` | 3 | 0.5 MB | 1.0 to 1.1 MB |
| | 3 | 50 MB | 1.0, 27 and 28 MB |
| `local-recovery` | 6 | 0.5 to 6 MB | 0.3 to 1.6 MB |

A standby that takes over before it has fetched the last checkpoint has other files than the store, and uploads those.

**Fix, for a worker that returns.** A store keeps a *trail*: the runs that it has been given lately, as they were before any compaction, and which of its snapshots each run followed.
A new standby names the snapshots that its disk has. If the trail leads from one of them, and that halves what it must fetch, it joins with that snapshot and the runs since.
It then follows its primary's files in the background, as any standby does after a checkpoint. So the compacted files do still come, but protection no longer waits for them.

A trail reaches back 90 s beyond the checkpoint before. It takes at most a quarter of its store's rows, and goes when a key is erased or the disk is short of room.
A standby's trail begins at the last checkpoint that it followed. In any other case the worker is sent the files that it lacks, as before.

**Not chosen.**

- Putting merges off while a task lacks a standby. That does nothing for the merges between the last checkpoint and the failure.
- Rebuilding the primary's files from old rows, by a digest of each row. Both ends would read all that was compacted, and a changed row would cost 2 KB where its patch has a few dozen bytes.

**Tried.** At first the standby kept its old files until the next checkpoint. But it gets its primaries back before that, and then compacts them again.

**Cost.** Disk for the runs that compaction has replaced, up to that quarter. A state in memory writes its changes before it rewrites its files, unless they have lately been over a quarter of it.
So a promoted standby's first rewrite can write up to twice as much. Neither time was measured.

**Still open: uploads.** A checkpoint uploads whole every file that the store lacks. That includes what a new primary has compacted, and its own files if it had yet to fetch the last checkpoint.
Uploading the trail in their place would only put that off by a checkpoint. A merge of too many runs takes [at most a tenth of its store](shared-files-one-row-merged-half-a-task.md).

**Tests.**

- `a_worker_that_returns_is_always_sent_only_what_has_changed` and `so_is_one_whose_state_fits_in_memory`, in tarn-state's `copies.rs`, were expected to fail, and pass with the same fiftieth.
  Beside them are a worker that has missed many checkpoints, one that returns after a purge, and one with another history's files. The two tests of uploads are still expected to fail.
- `pause-and-return` is again as it was in 72ae7e51, with three workers and a rebuild rate of 100 KiB a second.
- `pause-and-count`, `local-recovery` and `power-all-in-place` no longer allow for compaction. In one run of each, six returns were sent 0.6 to 3.4 MB.

**A wrong guess.** The test of a state in memory stood still, which looked like a stuck snapshot. Its helper polled without yielding, and Tokio stops answering such a task after 128 results.
