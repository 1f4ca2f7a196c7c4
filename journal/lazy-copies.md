# Starting before the files have come

**The problem.** At 200 MiB a second, 13 GB take over a minute (computed). For that long a task that has lost a machine has no standby, and a rollback has no output.

**The choice.** Most of those bytes are in the last checkpoint. A replica fetches first the files that are not, and the runs of patches, and then starts. It reads any other row from the object store until that row's file has come.

| question | answer, and why |
| --- | --- |
| Which replicas | Those whose rows do not fit in memory, and that lack more than two seconds' worth at the rebuild rate. Any other is soon there whole, and much faster afterwards |
| A standby that is only being moved | It waits. The task is protected meanwhile, and its next primary should be fast |
| Trades for the sake of balance | They wait while any worker lacks files, for the same reason |
| Where the rest comes from | The primary, at the rebuild rate. From the store once that primary has been replaced, without waiting for the connection to time out |
| If the store is away | A new standby waits a second for it, and then copies everything from its primary |
| Pruning | A primary's parts reserve the objects of the files that its new standbys are fetching. A restored primary needs nothing, since its own parts name every file that it still uses |
| An object that turns out to be lost | A restored primary fails the job by name, as it would have at the start. A standby's worker exits, since other copies may be whole |

**What "protected" means meanwhile.** A second failure is a takeover and not a rollback, but that takeover is slow, and it needs the object store. Before, the same two failures meant a rollback, which needs the store too.
In an earlier trial MinIO served 750 to 960 small reads a second, so a busy task falls behind until its files have come.

**Measured.** The fault case `lazy-copies` has about 250 MB of state and a rebuild rate of 1 MiB a second. It loses a primary twice running, and then every disk. Every verdict was right, and the worst wait was 3.7 s (one run, on a crowded machine, with a folder for the store).

**A wrong guess.** A test hung at its 129th read. The reader blocked on a Tokio task from inside another, whose cooperative budget had run out and could never be renewed. That wait is now outside the budget.

**Not done.** Files come in the list's order, and not those first that steps are waiting for. A task's objects are all in one store. A reshaping still waits for its downloads.
