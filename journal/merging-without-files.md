# Merging while files are missing, and a standby that is promoted early

Two stalls were left over from [deep reads](deep-reads.md) and [lenders](lenders.md). Both come from a rule about merges.

## A task that rewrites more than its memory

**The problem.** A task that lacked files merged nothing, until its runs were twice what the policy allows. Its next spill then waited for the usual merge, which is a fold of the missing files.
That fetched them a second time, a MiB at a time and behind the download, and held a replay up for over a minute.

| option | verdict |
| --- | --- |
| Let runs pile up until the download ends | No bound on the disk, on memory, or on the filters that a read looks at |
| Download in the order of hashes, and fold what has come | A fold needs every run's part of its range, and a run's file covers an eighth of all hashes. Writes would also go no faster than the link |
| **Merge only the newest runs, whose rows are here** | Chosen. Patches are in memory, so their files count as here. It bounds the runs, and the task's own files to one and a half times its rows |

That leaves patches, which only a fold can free. So once they take seven eighths of the store's memory, a primary that lacks files writes whole rows, which it has in its cache anyway.
Aged state has patches at three quarters, and a minute of payments adds 2%, so Kestrel does not come to that. A standby has no rows to write. It still folds from the store in the end, if it can follow no checkpoint.

**A second stall, which was seen in time.** When the last file comes, the store is far past its limits at a stroke, and the next spill would have waited for half of it to be folded: about 30 s at 13 GB (computed).
The same happens when a second large replica comes to a worker, which halves the first one's memory for patches. So an append now waits only until the debt is back at what it was before the previous append. The debt still cannot grow, and merges pay the rest off meanwhile.

## A standby that is promoted before it has followed a checkpoint

**The problem.** It has the checkpoint's rows in files of its own. Its next checkpoint uploads them all again, and its new standby must copy them before it can take over.

**Why a standby fell so far behind.** It merged its runs when it had 40, and a merge across a mark makes it drop that mark's files when they come. In a bulk load that happened at every checkpoint, so it fetched them all and followed none.
A standby that is waiting for files now lets its runs pile up as a bulk load does. Nothing reads them, and the files will replace them.

That leaves a primary that dies after a checkpoint has completed, and before its standby has fetched it.

| option | verdict |
| --- | --- |
| Have every standby switch to a complete checkpoint at once, and fetch its files later | With no fault it would read remotely and borrow, at any checkpoint that it is slow to fetch |
| Switch at the promotion | The takeover would wait for the tails, and then read rows from elsewhere that it has on its disk |
| Send only the new standby the checkpoint and the changes since | The next checkpoint would still upload everything, and that standby then copy it again |
| **Go on reading its own files, but make its snapshots of the checkpoint's** | Chosen. The runs since the mark are kept as they were written, and *grafted* on the checkpoint's list. It downloads that list's files, and then switches |

It is done only if those files would take over two seconds to copy. It waits until the record shows that no later checkpoint of its predecessor can complete, since that one would let the objects be pruned.
If the store does not answer within ten seconds, it keeps to its own files as before. An erasure ends a graft, and waits for its download.
What changed since the last complete checkpoint is in no store, and a new standby must copy that in any case.

**Undone.** The graft lost state in two ways, [state-504](bugs/state-504-a-graft-threw-sound-rows-away.md) and [state-505](bugs/state-505-a-graft-applied-patches-twice.md), and was deleted. Such a primary now keeps to its own files.
