# Rolling back from local disks

**A local copy is now only a list of files, which a standby shares with its primary: see [one way to copy state](one-way-to-copy.md).**

**The problem.** One task that lost both its copies made every task download its checkpoint, and then send a snapshot to a new standby. So did a stop and
start, and a loss of power to everything. At the target that is 8 TB from the object store and 8 TB more between workers, nearly all of it to machines that had it.

## What is kept

| option | |
| --- | --- |
| Only primaries keep their last checkpoint, as in Flink | Each lost machine's tasks download, although their standbys live, and every standby is copied anew |
| Undo a live state's changes back to the checkpoint | Needs the old value of every changed row, and does not outlive the process |
| Standbys fetch the primary's files | Twice the disk, and traffic at every checkpoint |
| **Every copy keeps hard links to a snapshot of its own** | Built. A standby takes its snapshot when it has applied exactly through the checkpoint's cut |

The copies have different files and the same rows, so a copy is named by instance, task and tick. It costs the files that compaction has replaced since, for up to two
checkpoints, and one sweep of a standby's changed rows in each interval. A primary's is synced before its upload begins, so a complete checkpoint always has it. A standby's
is not waited for: that would let one slow disk hold up checkpoints, to save a download in a rare case.

The rest of a part (counts, frames in flight and the memo) is still read from the store, which is one small request for each task. So a rollback still waits for the store.

A rollback puts primaries on their own copies first, since that placement was even, then on standbys' copies, up to twice a fair share ([why](ending-a-restore.md)). Handovers mend whatever is uneven afterwards. If every worker has gone
and some tasks' copies have yet to be heard of, it waits up to ten seconds for machines that are still booting.

A local copy is also a [stale copy](returning-copies.md) at the checkpoint's cut, with no keys of its own. So a standby needed no new protocol. It offers the copy first and opens it
only if the primary accepts, because after a takeover the primary usually cannot. If the copy then proves damaged, the standby gives up its seat, and the next gets a snapshot.
At first it downloaded the same cut instead, until `damaged-local-copies` showed the job moving on to its next checkpoint in the middle of that download.

## When to check it

| option | |
| --- | --- |
| Read everything before use | 13 GB of primaries at 200 to 1,000 MB/s is 13 to 65 s of gap (computed) |
| Leave it to RocksDB's block checksums | Never wrong, but a damaged block ends the process each time that it is read |
| **Open at once, read through in the background, and check first after a failure** | Built |

Opening checks the manifest, every dump, RocksDB's own manifest and the tables' lengths, and falls back to a download. Tables are read through once the rollback has its first cut, one
copy at a time and giving way to steps. Damage that is found after opening costs one exit of that worker, and so a takeover or a second rollback. The dying process leaves a marker, and its successor reads
each copy whole before using it. The background reading is the honest cost: all of a worker's state, once after each restart in which it is used.

The first design wrote the marker *before* opening. Then a second stop or power cut during the background reading, with nothing damaged, would have paid for a full check.

A download fetches eight ranges at once, over files and within them, and writes each file in order. So what it has left when a second failure breaks it off is a beginning to go on from,
and the next rollback leaves the task on that worker.

## Measured

`faults local-recovery` with four workers of 200 MiB each, 5,000 payments a second and checkpoints every 10 s. Each size ran once, on six cores of a busy VM, with all files in memory (tmpfs) and a
folder as the store. So this shows what is no longer done, and nothing of disks or networks. The log is `bench/results/local-recovery.txt`.

| the longest gap in output | 0.2 GB of cards | 2 GB | downloaded | snapshots sent |
| --- | --- | --- | --- | --- |
| SIGKILL to everything, and a new start | 1.2 s | 1.5 s | nothing | none |
| `tarn stop`, and a new start | 3.3 s | 3.2 s | nothing | none |
| Two workers lost with their disks | 2.2 s | 1.4 s | 4 of 24 tasks: 114 and 672 MB | not counted |

Of a stop and start, about a second is the stopping point, 1.5 s the launcher's exit and start, and half a second the election.

**What still grows.** The replay starts with an empty cache, and reads a row from disk for each key of up to one and a half checkpoint intervals. A state that fits in memory is loaded whole.
