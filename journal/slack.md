# Background work gets the slack

This replaces the rates, the slices and the idle class of [the earlier design](background-work.md).

## The problem

At 70% of the peak, two kills cost a worst wait of 2.65 s as a median, though the frontier was moving again after 166 ms (25 faults, earlier trials). One rebuild took 1.2 to 1.4 of four cores where
0.7 was spare. Sweeps, uploads, refills, resent rows and joining standbys each had a rate or a slice of their own, and none looked at the records. The least rate of a sweep was for each
state, so a worker's 18 copies swept in 2 s what was meant to take 5. A checkpoint that followed a voided one was hurried into 750 ms, on top of the rebuild.

## Earlier trials

Two engines ran side by side, on two cores each. These are the median and the worst of the faults' worst waits.

| change | scenario | without | with | protected again, median: without, with |
| --- | --- | --- | --- | --- |
| A gate, shut above 100 or 150 ms of lag but for a tenth of the time | `neighbours` | 3.2, 15.5 s | 1.2, 3.9 s | 8.9, 14.7 s |
| Whole copies in place of resent rows | `neighbours` | 2.4, 3.7 s | 0.6, 3.1 s | 6.3, 2.8 s |
| Sources wait while any frame is 60 ms old | `neighbours` | 2.8, 3.5 s | 2.1, 2.6 s | 3.7, 3.4 s |
| The first two, and no hurried checkpoint | `neighbours` | 2.5, 6.6 s | 1.0, 1.7 s | 9.5, 6.5 s |
| The same | `crash` | 1.4, 2.5 s | 0.60, 0.74 s | 3.3, 3.8 s |

With a kill every 12 s, those three completed one checkpoint where the old code completed two or three.

## The design

**A share, and not a gate.** A gate lets twenty threads loose at once, and then shuts. Here each of three chores has one token bucket of processor time for the whole worker. Its rate halves
for every 20 ms of [queueing](lag.md), so it settles at whatever is spare. Bytes that async code moves are charged at 500 MB to the second. A thread names its chore once, and code that a restore shares
calls `pace()`, which does nothing on other threads.

**A checkpoint gains pace** from a tenth of a core, doubling five times in its interval. That needs no estimate of its size, a small one is done at once, and one that follows a voided one goes on at the pace
that had been reached.

**The policy has no clock or thread,** so the simulator runs it, with one core for each worker. There the longest wait during a checkpoint fell from 1,351 ms to about 300. After a crash it fell by a factor of about 1.8, over ten seeds.

## Wrong guesses

**That holding copies back always helps.** The simulator's first run with a kill every 12 s ended in a rollback. Three workers were too few for the load, so the job was late, so it made no standbys,
so it could not use the worker that had returned. Protection took 7 s, then 11, then more than 12, against 4 or 5 s with no shares. Now the floor begins at a tenth of a core and not a twentieth, and doubles whenever half a
second has not shrunk long queues. A checkpoint is not spread soon after a failure. In that scenario, which has almost no slack, protection still took 5 to 12 s: shorter waits are paid for there.

**That a queue at another worker, or a thread with a core to itself, should count for less.** Both were built, and are in the history as "Hold background work back only where that helps the records". They gave
longer waits and no earlier protection, as the table shows. On machines of their own they may yet pay, which has not been measured.

## Measured

Eight workers on eight cores of a quiet 32-core EPYC VM, with all ten million cards loaded, through one broker, and a kill every 12 s. `crash` and `neighbours` ran side by side on different cores. `9043e4ce`
saturated at 590,671 payments a second, and 521,538 at `tolerate` 2; the new code did 588,733 and 509,843. The rates were 65% of the first two, which is 70% of a search's first trial. No full search was run.
Each row is one run of four faults, and every verdict was right.

| | `crash`: worst waits, ms | protected again, median | `neighbours`: worst waits, ms | protected again, median |
| --- | --- | --- | --- | --- |
| `9043e4ce` | 428, 763, 414, 1,511 | 4.6 s | 1,183, 1,154, 644, 1,712 | 9.4 s |
| Both discounts | 396, 289, 551, 682 | 3.4 s | 808, 666, 965, 908 | 6.9 s |
| Both, no trades by heirs, and turns with a margin of 30 ms | 380, 333, 280, 505 | 3.4 s | 623, 564, 664, 502 | 8.3 s |
| No discount (kept) | 393, 265, 334, 403 | 3.4 s | 587, 448, 671, 650 | 7.3 s |

Each run completed two checkpoints or three. The host stole 1 to 2% of the time in the first row's run, and under 0.5% in the others, which favours the new code.

An heir's trades were not shown to shorten any wait. A trade holds output up for 300 ms or so itself, and the longest waits of some faults came as tasks went home. So an heir now trades
only once its queue is 300 ms long, where these runs had 150.

## A noisier host did not confirm it

The same runs were made again on a VM whose host stole 4 to 7% of the time. `9043e4ce` saturated there at 770,316 and 510,061, with 1 to 2% stolen, so `crash` ran at 500,000 a second and `neighbours` at 331,500.

| | `crash`: worst waits, ms | protected again, median | `neighbours`: worst waits, ms | protected again, median |
| --- | --- | --- | --- | --- |
| `9043e4ce` | 571, 566, 1,052, 790 | 4.1 s | 1,165, 499, 860, 353 | 9.2 s |
| The scheduler, as kept | 571, 539, 454, 1,029 | 4.9 s | 763, 694, 962, 1,017 | 8.5 s |
| The same with state in segments (`4fbf0c17`) | 729, 532, 404, 552 | 4.4 s | 697, 684, 843, 344 | 5.9 s |

The scheduler alone showed no clear gain. Before its worst faults most workers were already about 90% busy, with a checkpoint under way, so there was no slack to share, and the floors and the queues rose together. Its median waits
were higher too: 148 and 241 ms, against 108 and 106. One run cannot tell how much of that is the host. Each of its runs completed three checkpoints, where the old code completed two and one.

Old and new also ran side by side there, once each:

| | `9043e4ce` | the scheduler |
| --- | --- | --- |
| Worst wait in 45 s with checkpoints and no fault, at 500,000 a second | 469 ms | 392 ms |
| `long-log --victim reorder` at 270,000 a second: the replay | 79 million records on disk, 10.1 s | 77 million, 11.4 s |
| The rate kept by `decode`, `velocity` and `merge` | 99% | 99% |
| The same by `decode-flags`, `terminal` and `reorder` | 93, 88 and 77% | 92, 84 and 73% |

Not measured: runs of ten faults, eight workers on four cores, spilled state, and the loss of the idle class by itself. A worst wait of 0.6 s after a crash has been seen only on the quieter host.

[Later runs](against-72ae7e51.md), three of each, compare all the changes together with `72ae7e51`.

## Details of the behaviour

Building standbys, writing checkpoints and compaction yield to records. Each may use up to four cores on a worker while no input is queued, and half as much for every 20 ms of queueing. None of them ever stops, because each has a minimum share that rises to half a core.
