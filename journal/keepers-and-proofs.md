# Keepers, proofs, and a seeded test of the real code

Three bugs lost a task's state, and a fourth left a standby hollow ([501](bugs/state-501-a-standby-lacked-files-that-nobody-fetched.md), [504](bugs/state-504-a-graft-threw-sound-rows-away.md), [505](bugs/state-505-a-graft-applied-patches-twice.md), [506](bugs/state-506-old-disks-were-given-up-too-early.md)).
Nothing read a snapshot before it became the only checkpoint. A missing file belonged to the errand that had begun to fetch it, and not to the state that needed it. And all this lay in code that the simulator replaces with stand-ins.

## The proof

No part is stored unless its list opens, its new files' tails open, and each patch in those files fits the row beneath it.

| option | verdict |
| --- | --- |
| Read every row | A download's worth of work at each checkpoint |
| Read each patched key after a promotion, and a sample of 1,000 later | It guesses where the next bug will be. It also misses a bad patch under a newer whole row, which a merge still meets |
| Read each patched key through the view | A read of the disk or the bucket for each, and all tails in memory at once, outside the budget |
| **Find only the length of each new patch's previous version** | Chosen. It is exact, since fitting depends on nothing else. The length is in memory if that version is a patch, and in the index if the row has over 2 KB. Other rows are read, in order and a block once |

A file counts as proved if the base names it, or if this primary has proved it. So the proof trusts that a merge keeps the rows beneath an old file, and it trusts the files of f3504233. It checks lengths and not contents. Only the seeded test checks those.
A failed proof ends the worker, and does not fail the job, since the last checkpoint is sound.

This is the processor time for each patched row, once in a checkpoint. The state had 256 MB, a fifth of its rows were patched, and the files were in the page cache. Each is three runs on a crowded machine.

| rows | state fits in memory | spilled |
| --- | --- | --- |
| 200 bytes | 1.8 µs | 2.0 to 2.3 µs |
| 2,100 bytes | 0.6 µs | 0.24 to 0.27 µs |

With rows under 2 KB, a spilled state reads up to one more block for each patched row, from the bucket if the file has yet to come. The effect on a whole job was not measured.

## The keeper

Each file of a replica's state is on its disk, or in a checkpoint that its keeper holds and its worker reports. Thin standbys worked so already. Lazy standbys, restores and heirs now do too.
That replaces two downloaders, and the reservation of objects in a primary's parts. `Part::reserved` is still read, and is written empty.

| slip, found by reading | now |
| --- | --- |
| A new standby's objects were reserved too late, and only while its connection lasted | Its worker counts on a checkpoint from the moment of its seat, and the leader waits for every member's report |
| After one failed object, a lazy copy dropped the files that its latest list lacked | A keeper ends only when no file is missing |
| A standby took up an earlier process's files unchecked, and one could be discarded in silence | They count as in use, so damage to one ends the worker |
| An upload read a lost object's file from that very object | It sends only files that are on the disk, and waits for the others |
| A file that nobody fetched was retried for ever | It is asserted that a keeper has each missing file, whenever a state gets files or a role |
| A lazy heir named its new number in a stopping point | It names the part's own task until the job has a checkpoint |
| A shortened copy's whole list was replaced by a partial one | The whole one stays until the other has come |

**Where the plan was wrong.** It had a lazy replica count on its first checkpoint until its download ends. That would stop pruning for the whole job for minutes after each failure. So a keeper moves on to each new checkpoint, and downloads at once the files that this lacks.
The leader never prunes for a stopping point, which may have more tasks than the job.
The plan also left out that an upload outlives its primary, and that its proof may have to read missing files. So an upload holds the keeper too.

## Blame

A lost object, an unsound file and a damaged local file are told apart by their types. Whether the next process must check its files is a flag of the folder, and no longer a search of the last words.

## The seeded test

Three workers' real drivers, replicas, keepers, copies, lenders, restores and uploads run in one process, with 400 kB of memory and about 900 kB of rows. The test plays the protocol and the job.
A seed chooses 40 events: steps, cuts, checkpoints, joins, takeovers, trades, thinning, returns, rollbacks, lost objects, and gates on the network and the bucket.
After each, every replica must be able to reach each file, must say if it lacks any, and must have the map's rows. Each checkpoint is opened on an empty disk. In the end all must become whole.

With only its hooks added to the former code, 36 of the first 60 seeds failed, in one run.

| failure | seeds |
| --- | --- |
| A replica lacks files, and does not say so (state-501) | 19 |
| A patch does not fit its row (state-505) | 9 |
| The disk is blamed for a missing object (state-504) | 2 |
| A replica's object has been pruned, or nobody fetches its file | 5 |
| No end within 25 s | 1 |

The present code has passed seeds 0 to 559 once. That is far short of the 100,000 that were wanted, at about two seeds a second on four cores.

**Wrong guesses.** The first version passed 300 seeds on the former code, and so proved nothing. Its waits opened every gate. Its bucket had no prefix, so no listing worked and nothing was pruned. And a download stands still for its first 300 ms, so no graft ended before the next sweep.
Each was found by counting how often the old code's rare paths were reached. The test now asserts that pruning happens.

**It does not repeat exactly.** Threads are real, and a seed releases transfers, but not each job of a store. It has no doubling, erasure, restart of a process or full disk.

[A later check](audit-of-keepers.md) ran keepers and proofs on real processes.
