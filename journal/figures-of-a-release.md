# The figures of this release

**The problem.** The README's figures were of an earlier release. The gain over 519d9e4a had only been computed from two tables, and waits after a kill had been timed only on crowded machines.
The two hard cases of one machine had not run for three releases. [The results](../bench/results/one-machine.md) have every run and its command.

## What the runs show

**Every aim for speed is missed.** These are ratios of medians of the work for each core-second, over 519d9e4a's.

| | bar | measured | commit |
| --- | --- | --- | --- |
| Kestrel, saturated | 1.6 | **1.32**, and 1.31 to 1.34 turn by turn | `68d7fb0e` |
| Kestrel, steady | 1.4 | 1.03 | `68d7fb0e` |
| Kestrel, light | 1.5 | 0.99 | `68d7fb0e` |
| The fraud example | 1.4 | 1.07 | `f3504233` |
| The Python pipeline | 1.4 | 1.13, where [a trial build](fewer-copies.md) had shown 1.35 | `f3504233` |

Saturated, that is 1.9 times Flink on the heap, where the goal was three, and 1.4 times the first version. Those two ran on another VM of the same kind. `f3504233` had gained 1.09, so most of the gain came with [short queues](short-queues.md).

**Waits after a fault are shorter.** The worst wait was shorter than 519d9e4a's in all nine pairs of runs, and never over 0.83 s. So the new shuffle's longer waits, seen once under unequal load, do not show on a quiet machine.
The steady p99 fell from 123 to 163 ms to about 80. But the longest gap in a saturated job's output was longer in two turns of three: 99, 106 and 168 ms against 156, 71 and 88.

**The other jobs have not become slower,** as far as three runs can tell. `totals` and `python-rides` had been suspected, and their medians gained 1.03 and 1.16. Only `hash-map` lost, at 0.96, and its ranges overlap.

**A shuffle at parallelism 512 costs what [it did](carry-budget.md),** a quarter of its payload in recovery bytes. That meets the bar of 0.5, and misses the aim of 0.1. The earlier 0.24 was at half the rate, though, and at this rate it had been 0.15, on ten cores and not sixteen.
A worker with time to spare takes smaller steps, which may explain that. The old commit was not run beside it.

**A long log is replayed beside live traffic, but not in two seconds.** The tasks that serve the replay from disk kept 98 or 99% of their rate in the three busiest stages. The last two stages kept 88 and 76%, as they [did before](slack.md).
Payments that needed the lost worker waited 10 to 14 s. The default settings avoid this case, since frequent cuts keep the log short.

## How to measure within the time

A run of 45 million verdicts takes two minutes, much of it for the check. Six kinds of run, of two versions, three times each, did not fit in the time available.

| option | for | against | chosen |
| --- | --- | --- | --- |
| Each run alone on 32 cores | Nothing disturbs it | About twice the time | no |
| Two runs at once, on 16 cores each, in the same pairs for both versions | The defaults, and eight workers | They share caches and memory | yes |
| Four workers, and checkpoints every 12 s, as in [one loop](one-loop.md#small-steps-again) | Three at once | Not the defaults, nor the README's earlier setting | no |
| A search for the peak before the faults | A true 70% | Over four minutes for each version and `tolerate` | no |

## What failed, and wrong guesses

- **That a neighbour on other cores costs little.** Beside `long-log`, a saturated job did about 105 thousand for each core-second, where its parent had done 135 to 167 alone on another VM. That was meant to be the yardstick for Flink and the first version, so they have none on their VM.
- **A broker on the workers' disk spoils `long-log`.** Input waited 4 s to be acknowledged, and the tasks' rates during the replay were those of catching up.
- A third turn of the hard cases at `05a6d1a4` was dropped for lack of time, so their three runs are of two commits.
- **[The fault suite's run](../bench/results/faults.md) was spoilt.** `unshare` ignores SIGTERM, so suites that were thought to have ended went on, and their files were deleted under them.

**Not measured:** `tarn optimize`, the other jobs with the larger steps, runs of ten faults, cuts in one direction, state on a real disk, and `wide` at `tolerate` 2 or with the classic protocol.
