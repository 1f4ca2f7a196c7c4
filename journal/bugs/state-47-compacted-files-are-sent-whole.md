# state-47: files that compaction has written are sent whole (open)

**Showed.** In `pause-and-return`, a worker that held 110 MB was sent 34 MB after a short pause. Before [files were shared](../one-way-to-copy.md), it was sent only the rows that had changed.
A new primary's first checkpoint can be large in the same way. No answer is wrong.

**Cause.** Compaction puts unchanged rows into new files, and whoever lacks a file is sent all of it. The counter `compacted_bytes` was added to see that. These are three runs of each case, on a crowded machine.

| case | returns | compaction in the seconds before | sent |
| --- | --- | --- | --- |
| `pause-and-return` | 3 | 0.5 MB | 1.0 to 1.1 MB |
| | 3 | 50 MB | 1.0, 27 and 28 MB |
| `local-recovery` | 6 | 0.5 to 6 MB | 0.3 to 1.6 MB |

A standby that takes over before it has fetched the last checkpoint has other files than the store, and uploads those.

**Fix.** In part: a merge of too many runs now takes [at most a tenth of its store](shared-files-one-row-merged-half-a-task.md). Two cures were considered, and neither was built.

- A primary could put merges off while its task lacks a standby. That does nothing for the merges between the last checkpoint and the failure.
- A returning worker could be sent the checkpoint's list and the unmerged runs since. The primary would have to keep those runs.

**Tests.** The bounds were first dropped from the tests, which was wrong. They now stand as follows.

- **The original demand** is three of the tests in `known_issues` of tarn-state's `copies.rs`. Each changes twenty rows at a time until compaction is due, and wants under a fiftieth of the state to be sent.
  Of 2.07 MB, a returning worker is sent 1.55 MB, or all if the state fits in memory. A first checkpoint uploads 1.60 MB.
- **When no compaction is due,** the fiftieth holds for both, spilled or not, and a restart in place sends nothing. These tests start from files that were written with room to spare, so timing cannot make a merge due.
- **The fault cases** allow what compaction wrote, and 50 bytes for each record, since before the last two checkpoints. Both grow if the machine is slow. A fixed tenth fails whenever a merge falls in the pause.
  The runs above allowed 100 bytes and needed about 3.

**A wrong guess.** The test of a state in memory stood still, which looked like a stuck snapshot. Its helper polled without yielding, and Tokio stops answering such a task after 128 results.
