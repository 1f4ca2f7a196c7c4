# Checkpoints and rebuilding give way to records

## The problem

With ten kills at 500,000 payments a second on eight cores (a quiet EPYC VM, commit `96f1356`), seven worst waits were
under 300 ms. The three that fell around the checkpoint were 600, 2,265 and 2,545 ms. Yet the frontier was moving again 85,
32 and 324 ms after those deaths were noticed. So it was not the takeover.

Every worker snapshots at the same tick, and then sweeps, writes and uploads hundreds of megabytes. After a kill it also
copies state to new standbys. Together that is about a second of CPU for each worker, and it ran as fast as it could, on equal
terms with the records, just when one worker in eight was missing.

## What was done

1. The threads that write, upload, send and open state run at a low priority.
2. A round gives sweeps and a joining standby an eighth of the time that its steps took, or a third if it is ahead.
3. An upload is spread over a fifth of the checkpoint interval.

One run after each, on three cores of a busy Xeon VM: six workers, 140,000 payments a second, ten kills.

| | two worst waits around checkpoints | protected again, at worst |
| --- | --- | --- |
| 1, and 2 with all spare time given to upkeep | 2,338 and 1,232 ms | 6.3 s |
| 1, 2 and 3 | 1,328 and 1,053 ms | 9.6 s |

A checkpoint with no fault at all still gave one second of long waits (p99 774 ms, eight workers on three cores at 110,000
a second). The profile of that second was led by page faults: every state filled several fresh 4 MB buffers at once. Now a
worker has about three in flight, and its allocator keeps them until the next checkpoint. In two runs with a checkpoint
every 15 s, the worst second's p99 was then 337 and 483 ms.

## What it costs

At peak traffic a job stays unprotected for longer, since its copies get only what is spare. A checkpoint completes some
seconds later, so a rollback may replay that much more. The worst wait is the promise, so it wins.

## A wrong guess

We first let upkeep use all the time that a round would have slept. But that time is not spare when workers share cores, or
when the worker's own Kafka thread needs it.
