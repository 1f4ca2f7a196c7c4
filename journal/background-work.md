# Checkpoints and rebuilding give way to records

[One scheduler](slack.md) has since replaced these rates, these slices and the idle class.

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

## It was not enough

One kill in ten still waited 2.1 s ([recovery.md](recovery.md)). So we timed every round of every worker, with the time
that it spent waiting for a core, and sampled the four cores around a checkpoint. All runs below had eight workers on four
cores of a Xeon VM whose other cores were busy, at 177,000 payments a second, which was 70% of the peak. Files were in memory.

**The sweep was over in a second.** A round always got one slice, and a slice is a third of a short round, so the shares
above meant little. A sweep now has a pace of its own, and takes an eighth of the checkpoint interval.

**That moved the spike and did not remove it: 42% of all samples in it were the kernel clearing pages**, most of them on the
loop. In this kind of VM a megabyte that has never been touched costs 2.2 to 2.7 ms (timed over three fresh GiB of huge pages). The growing state eats whatever memory the
allocator has kept, so each burst of buffers is fresh; and a loop that pauses for that has longer queues, which are fresh
too. Now a background thread keeps about 90 MB of free memory touched, and nothing is given back while a worker is under
two thirds of its budget.

**Then that thread got 17% of the cores at the lowest niceness**, while the loops waited for a core 70% of the time. We take
it that a core with such a thread on it does not count as idle, so that threads which wake crowd onto the others. Linux's
idle class does count as idle.

Six kills in each run, and a checkpoint every 15 s. Each ran once, but for the last.

| | worst wait, ms | p99, ms | protected again, at worst |
| --- | --- | --- | --- |
| before (`e0d8845`) | 1,057 | 496 | 4.1 s |
| paced sweeps; memory touched in small pieces, at the lowest niceness | 398 | 152 | 3.3 s |
| paced sweeps; the idle class, and nothing touched | 404 | 123 | 4.9 s |
| paced sweeps; both | 262 | 80 | 4.6 s |
| as kept, with a watch for starved threads | 1,132, 247, 400 | 561, 98, 87 | 5.1 s |

The floor is about 230 ms, the slowest lookup. The cause of the 1,132 was not found: that run took 8% more CPU for the same
work, and its watch gave up on the idle class after one second where it now takes three.

The idle class can starve a thread five times as badly as niceness, and an unprivileged thread cannot leave it. So it is used
only where it can be left, only while a worker is busy, and not for 15 s after a thread has starved.

**The price was protection.** With a network namespace for each worker the same rate took 3.9 of the 4 cores, copies got
almost nothing, and a job stayed unprotected for 28 s. But much of that load was the rounds themselves:

| time between rounds | cores busy | p50 and p99 wait, ms |
| --- | --- | --- |
| 2 ms | 3.14 | 35, 72 |
| 4 ms | 2.57 | 47, 85 |
| 8 ms | 2.62 | 78, 122 |

So a worker that has to wait for its core now stretches its rounds, up to twice. And a new standby applies dumps as they
arrive, where it used to write them and read them back. With both, six silent failures had a worst wait of 1,137 ms against
1,456, in one run each. They did not shorten the time unprotected in that pair (7.8 s against 5.3).

## Copies get a share after all

An unprotected job is one failure from a rollback, and copies that had only idle time took 15 to 32 s. They, and the writing of
dumps, now run at a niceness of 10. Uploads stay in the idle class. These are runs of `rolling`, with eight workers on three
cores of a shared 32-core Xeon VM, one run each, at `4259a3c` with a switch.

| | worst wait, ms | protected again, at worst |
| --- | --- | --- |
| 137,000 a second: idle class | 651 | 6.7 s |
| copies and dumps at 10 (kept) | 415 | 4.0 s |
| 195,000 a second, with the host so busy that the cores were full: idle class | 5,071 | 23 s |
| copies at 10 | 2,500 | 20 s |
| copies and dumps at 10 (kept) | 3,472 | 11 s |

The noise is as large as these differences in wait, so they show only that the share did no plain harm.

**Tried and dropped:** putting off trades while a checkpoint is being uploaded, since a trade abandons it. Under a kill every five
seconds no checkpoint completed either way, and primaries piled up, nine on one worker. The runs above all had that change.
