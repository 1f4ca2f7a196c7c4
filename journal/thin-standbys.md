# Thin standbys

**The problem.** At `--tolerate 1`, the loss of a primary and its standby rolls the job back. A model of 13 GB tasks put the least rollback at 7 to 11 s, however fast the files come, since up to 30 s must be replayed.
In a job of 600 workers [one is often just being replaced](bugs/known-133-an-eviction-spends-the-tolerance.md), so that is not rare. `--tolerate 2` prevents it, for a third copy of 8 TB.

| option | cost | verdict |
| --- | --- | --- |
| Rebuild only the lost task, from its producers' logs | 93 MB of logs a worker, which must also go to standbys. It still replays 30 s, in about 6 s (computed) | No: much new protocol |
| Checkpoints every 5 s | A rollback of about 6 s (computed), and 2.7 times the cost of writes to S3 | It is a setting already |
| **A standby with decisions, cuts and tails, and no rows** | The traffic of `--tolerate 2`, and about 5% of the disk | Yes. Rules 7 and 8 apply unchanged |

Applying a cut never needs a row, because a patch of a row that is not in memory is only appended. So a thin standby is a [lazy copy](lazy-copies.md) that never fills.

## Who says that a standby is thin

A worker could have gone by its place in the list of standbys, with no change to the stored record. But when the whole standby is promoted, the thin one would come first, and download 13 GB while a new thin one joined.
And the leader must know, in order to choose an heir, to place by disk, and to prune. So the seat has a flag, in stored format 27.

## Pruning

A checkpoint's objects were removed as soon as the next was complete, which is just when a thin standby begins to move on.

| option | verdict |
| --- | --- |
| The primary reserves what its standby is fetching, as for a lazy copy | A new primary knows nothing of it, and the thin standby outlives primaries |
| Every part reserves all that its base names | It needs no message, but protects only a standby that is less than one checkpoint behind |
| A thin standby holds up the next checkpoint's cut until it has moved on | A slow store would stop the job |
| **Each worker reports the oldest checkpoint that it counts on, and the leader prunes for the oldest of all** | Exact. Pruning for any checkpoint that was once complete was safe already. One slow standby delays pruning for the whole job |

The simulator fails a run in which a current replica counts on a pruned checkpoint, and the safeguard `SpareThin` shows that it would notice. A thin standby that did lose its objects would exit, and the job roll back, so the stake is time and not an answer.

**A false alarm.** Seed 2100032105 with `--local --thin` failed that check. A handover and a new thin seat came in one epoch, so the new primary and that standby had the same role, on different workers.
The standby was cut off and evicted, and its checkpoint rightly pruned. When it came back, the check took it for the primary, since it had looked only at the role. It now looks at the worker too.

## Planned moves

Forbidding moves to a thin standby was the first plan. But on three hosts, a worker that returns with an empty disk gets only thin seats, and would never have run a large task again.
So a move to a thin standby is called off, the standby is made whole, and the move is planned again. Trades that relieve an overloaded worker must copy nothing, and leave thin standbys out.

**A wrong guess.** The spare whole standby was made thin again as soon as there was nothing to move. But moves for the sake of measured work wait until the job has been steady for 20 s. In 3 of 3,000 seeds, one standby was made whole and thin in turn for ever.
It now waits for that too.

**A leak that the simulator could not show.** With real processes and no fault, pruning stopped for good at the primary's first compaction. A worker keeps the latest of a task's local copies, but the protocol hears only of whole ones.
So each of a thin standby's copies passed for the latest, and held on to the files that had been merged away, and so to their checkpoints. A copy that lacks files now goes once it has a successor and a later checkpoint is complete.
The same job then kept one or two checkpoints throughout three minutes, where 200 had piled up.

## What was left out

A standby that becomes thin does not delete the files that it has. After a reshaping, another replica on the worker may share them, and the reader that checks files in the background would take a missing one for a failed disk.

Placement does not count on thin standbys staying thin. That would save a third of the disk at one large task for each worker, but a promoted standby might then have no room for its files.

## Measured

`tarn-bench faults thin-standbys` takes a primary and its whole standby together, with their disks, and then the same of their successors. The bucket has S3's latency, and a link to each worker that takes a minute over the task.
Each row is one run on a crowded machine. Every verdict was right, and nothing rolled back.

| task, rate, workers | disk of the primary, and of the thin standby | worst waits |
| --- | --- | --- |
| 246 MB, 200 a second, 6, not optimised | 259 MB, and under 1 MB | 0.42 and 0.42 s |
| The same | 319 MB, and under 1 MB | 0.72 and 0.55 s |
| 1 GB, 2,000 a second, 22, `perf` | 1,223 MB and 3 MB | **2.2** and 1.0 s |

One of those misses the goal of 2 s. A thin standby's lenders begin only when it is promoted, so its first reads go to the store. The state was not aged, and aged patches would take about 5% of the disk.
Nothing has been run at 4 GB or more, on MinIO, or on separate machines.
