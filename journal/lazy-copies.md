# Starting before the files have come

**The problem.** At 200 MiB a second, 13 GB take over a minute (computed). For that long a task that has lost a machine has no standby, and a rollback has no output.

**The first choice,** which [the last section](#why-a-task-then-took-no-step-without-its-files) narrowed. Most of those bytes are in the last checkpoint. A replica fetches first the files that are not, and the runs of patches, and then starts. It reads any other row from the object store until that row's file has come.

| question | answer, and why |
| --- | --- |
| Which replicas | Those whose rows do not fit in memory, and that lack more than two seconds' worth at the rebuild rate. Any other is soon there whole, and much faster afterwards |
| A standby that is only being moved | It waits. The task is protected meanwhile, and its next primary should be fast |
| Trades for the sake of balance | They wait while any worker lacks files, for the same reason |
| Where the rest comes from | The primary, at the rebuild rate. From the store once that primary has been replaced, without waiting for the connection to time out |
| If the store is away | A new standby waits for an eighth of the time that the copy would take, from one to ten seconds, and then copies everything from its primary |
| Pruning | A primary's parts reserve the objects of the files that its new standbys are fetching. A restored primary needs nothing, since its own parts name every file that it still uses |
| An object that turns out to be lost | A restored primary fails the job by name, as it would have at the start. A standby's worker exits, since other copies may be whole |

**What "protected" means meanwhile.** A second failure is a takeover and not a rollback, but that takeover is slow, and it needs the object store. Before, the same two failures meant a rollback, which needs the store too.
In an earlier trial MinIO served 750 to 960 small reads a second, so a busy task falls behind until its files have come.

**Measured.** The fault case `lazy-copies` has about 250 MB of state and a rebuild rate of 1 MiB a second. It loses a primary twice running, and then every disk. Every verdict was right, and the worst wait was 3.7 s (one run, on a crowded machine, with a folder for the store).

**A wrong guess.** A test hung at its 129th read. The reader blocked on a Tokio task from inside another, whose cooperative budget had run out and could never be renewed. That wait is now outside the budget.

**Not done.** Files come in the list's order, and not those first that steps are waiting for. A task's objects are all in one store. A reshaping still waits for its downloads.

## Why a task then took no step without its files

**The problem** was [state-48](bugs/state-48-lazy-restore-holds-the-loop.md). A step that needed a row from the store made its worker's event loop wait. The worker then answered no peer, and was evicted or exited.

| option | verdict |
| --- | --- |
| Hold input back until the rows of its keys have come | That covers only the rows that a frame names. Timers, collections, a lookup's answers and cuts read rows that nothing foretells, so the loop would still wait |
| Abandon a step that meets a missing row | The stages' own memory cannot be undone, and the task has no other copy to start again from |
| Run such a task's steps on another thread | Stages cannot move between threads, and the protocol takes a step's result at once |
| **Take no step until all files have come** | Chosen. One condition at a primary's start covers every kind of read |

**What that gives up** is a rollback that starts before its download ends. That helped only a large task with little traffic. In an earlier trial, a 2 KB read cost MinIO more than a megabyte of a download.
A rollback at 4,200 payments a second replays up to 126,000 rows of a task, which is over two minutes at 900 reads a second (computed). With 40 MB of state, the lazy rollback had taken 25.7 s and the download 5.6 s.

**A new standby still joins early,** since its work reads no row. If it is promoted meanwhile, it downloads what it lacks. That spares a rollback and the part that it has copied already. But it is not the two seconds.
So the status says `promotable` from then on, and `protected` only once the files have come. A worker is not ready until then, a drain waits, and a takeover prefers a standby that is whole.

**This choice was later undone.** With [deep reads](deep-reads.md), a restored primary is lazy again, and steps read from the store.
