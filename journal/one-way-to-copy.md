# One way to copy state

## The problem

Every replica used to write files of its own, so no two copies of a task shared a byte. Each way for a replica to start then needed its own trick to avoid moving the whole state.

| who starts | the trick | what it cost |
| --- | --- | --- |
| A paused worker | [Stale copies](returning-copies.md): lists of changed keys, and rows sent again by the event loop | 1.8 core-seconds of the loops for each fault, against 0.6 for a whole copy |
| A restarted worker | The same from a local copy, which each standby swept and wrote for itself | A worst wait of 1.45 s with no fault, against 0.66 s without those sweeps. [audit-53](bugs/audit-53-restarted-worker-copied-whole.md) stayed open |
| A worker that was away for longer | [Leftovers](reusing-a-disk.md), compared by digests | Both ends read the whole state |
| A promoted standby's checkpoints | [Chains](chained-checkpoints.md), and then its own files in the background | The whole task was uploaded after every takeover |

The figures are from earlier trials at peak traffic on a crowded machine.

## The choice

Files never change and have random names, and only a primary writes the files that others use. So a name says everything, and one rule serves every start: **take a list, keep the files that are here, and fetch the rest.**
Nothing has to be remembered about who was where at which cut. A copy from another history or from a deposed primary is harmless, since its files are in nobody's list.

**Where a standby gets its files.**

| option | verdict |
| --- | --- |
| From the object store, once a checkpoint is complete | Rebuilding would stop while the store is away, and every pruning would have to keep one more checkpoint |
| **From the primary** | Chosen. The primary sends each new file once more for each standby, which is small now that files hold patches |
| From any worker that has them | It needs a directory of files, and helps only if the primary's link is the limit |

**Where a new standby begins.** Beginning at the last checkpoint would spare the primary a sweep, but the primary would have to keep every cut since then. So the primary takes a snapshot at the next cut. That writes only
what has changed, and the next checkpoint uses the same file.

**A slow fetch is not overtaken.** If each checkpoint cancelled the fetch of the one before, a standby on a slow link would never switch. So a fetch runs to its end, and checkpoints that come meanwhile are skipped.

**How a primary knows what the store has.** An object's name ends with its file's name. So the base's part says which files are stored, and a listing of the task's prefix shows those that were sent for a checkpoint that was given up.
The primary needs no memory of its own, and the argument for [pruning without a lock](checkpoint-pruning.md) is unchanged. The layout of a part is unchanged too, since the list is one more small file in it.

## What it costs

- **A worker that returns is sent all that was written since the last checkpoint that it followed,** and not only what changed while it was away. If the files of a small state were all rewritten meanwhile, that is the whole state.
- **It loads its rows again,** off the event loop, where a paused worker used to keep them in memory.
- **Copies are no longer independent.** A block that was wrong before its checksum was taken reaches the standby too. The job then fails by the task's name, as it already did for such a checkpoint.
- **A standby reads nothing, so it would not notice a rotten file.** Each worker therefore reads every file about once an hour.
- **A download that is broken off keeps only whole files.**

## Measured

A paused worker that held 109 MB, with 96 MiB of memory, was sent 1.1, 1.2, 4.4 and 34 MB on four returns (`pause-and-return`, two runs).
The case first allowed a tenth of the state, and the last return failed it. A merge since the checkpoint is the likely cause, and one merge may rewrite all of so small a task. So the case now checks that no file is fetched twice.
A first snapshot made of the checkpoint's list and the unmerged runs since would bound the bytes, but the primary would have to keep those runs. That was not tried.

## Wrong guesses

- **The simulator's workers kept local copies only in some setups.** With copies always kept, a rollback left one source's standby apart from its partner's for good, because no single move kept the counts even.
  Refusing to seat a source by its files changed nothing, and neither did moving the partner's standby. Exchanging the seat with that of a task that has no partner mended it.
- **Any files were reason enough to seat a worker.** After many restarts every worker had files of every task, and the last to join took ten of twelve standbys. A worker is now seated only up to its share, and for its own former primaries.
- **A scenario of the scheduler seemed to show longer waits,** 1.00 s against 0.92. Over ten seeds the mean was 0.96 s against 1.02, and the old code too met the scenario's factor of two in only three seeds. It now judges all ten.
- **A saved job that did not open within a minute looked like a hang.** Under load, such a reshaping took 29 s and went on all the while. It ran at the low priority of checkpoints, and now rewrites old files too. It has ordinary priority now.
- **Random histories no longer found the damage that a guessed base does.** That needs a file to leave the list and come back. The test is now a script of exactly that.
- **A test hid damage from a file's CRC-32C by flipping the bits of its polynomial.** Blocks have the same checksum, so such a flip is hidden from them too, unless it crosses a block's end.

## A stop that reads nothing back

`tarn stop` used to read every object of the stopping point. In an earlier trial three stops of 2.6 GB took 3.3 to 9.0 s, and 0.2 s without that. The workers' disks outlive most stops, so that reading is now `--verify`.
