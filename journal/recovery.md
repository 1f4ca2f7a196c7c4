# Where the wait goes when a worker dies

These runs are from before [the scheduler of background work](slack.md), and [later ones](against-72ae7e51.md) have a page of their own.

## The latest runs

Through one Kafka broker, at `a04dc4b`, on a 32-core Xeon VM. Eight workers had four cores to themselves, and the broker and the clients four more. Files were in memory.
Steal time was at most 0.03% in any run. But the machine was not quiet: twenty other cores were building and testing, at a load of 90 to 480, and the last four often had another of these runs.
They share caches and memory, and the kernel's threads for `silence`'s loop devices could run anywhere. The reports are in `bench/results/recovery-own-cores.jsonl`.

The search had trials of 30 s, not 60. It found a peak of 259,755 a second, and 203,609 at `tolerate` 2, so the rates were 181,828 and 142,526. Each run had a new seed.

| scenario | longest gap in output, ms | worst wait after each fault, ms | cores busy |
| --- | --- | --- | --- |
| `crash` | 149 | 344, 369, 749, 519, 274, 284, 502, 361, 216, 273 | 3.66 |
| | 202 | 838, 440, 1,119, 399, 1,113, 728, 846, 611, 1,123, 1,377 | 3.70 |
| | 207 | 413, 727, 462, 279, 370, 503, 1,052, 552, 656, 1,061 | 3.75 |
| `coordinator` | 700 | 359, 723, 538, 1,189, 712, 1,101, 247, 792, 318, 859 | 3.74 |
| | 622 | 254, 703, 234, 736, 283, 763, 246, 726, 270, 713 | 3.50 |
| | 657 | 242, 695, 296, 706, 778, 743, 345, 747, 258, 825 | 3.45 |
| `silence` | 962 | 666, 1,647, **3,028**, 798, 909, 1,141, 855, 1,292, 1,423, 1,375, 1,004, 932 | 3.59 |
| | 1,007 | 561, 1,075, 1,832, 825, 884, 1,255, 864, **3,763**, 1,022, 827, 1,619, **2,058** | 3.71 |
| | 870 | 588, 1,363, 911, 1,014, 1,143, 1,422, 938, 1,252, 1,902, 969, 1,565, 1,033 | 3.56 |
| `neighbours`, stopped and not checked | not known | **7,953**, **11,375**, **2,481**, 1,315, **4,431**, **12,307**, **2,270**, **10,086** | not known |
| `neighbours --faults 5` | 391 | **2,626**, **3,001**, **4,640**, **2,930**, **3,380** | 3.88 |
| | 1,420 | **4,711**, **2,109**, **5,426**, 1,800, **2,298** | 3.83 |
| | 910 | **4,074**, 1,454, **2,424**, **3,420**, 1,303 | 3.75 |
| the same, with `--rebuild-rate 20MiB/s` | 1,149 | **4,262**, **2,984**, 1,510, **2,382**, **4,975** | 3.75 |

In every run that finished, output resumed within 2 s, every verdict was right, and there was no rollback and no takeover that had not been asked for.
**Payments waited longer than 2 s** while standbys were copied or a checkpoint began: see [wide-36](bugs/wide-36-background-work-at-peak-traffic.md).
The gap of 1,420 ms came seven seconds after its kill, during the copying, and is not explained.

The first `neighbours` was stopped at its ninth fault, because it was outgrowing the memory that it could have. Its waits are read from its progress lines, in `bench/results/neighbours-stopped.log`.
The later ones had five faults for that reason, and so less state to copy, which is easier. The table leaves out the warm-up of 30 s, in which a broker that had just started made payments wait up to 4.9 s.

**`calm` did not run at full length at that commit**, since its files outgrew the memory that they could have. It had two cores, for which a search with trials of 20 s found 105,886 a second.
That was too low, as the third run shows, and so the other peaks may be too. No run had a takeover or a change of leader. The stopped ones are in `bench/results/calm-stopped.log`.

| rate | calm, and overload | worst wait before the overload | outcome |
| --- | --- | --- | --- |
| 74,120 | 6 minutes, and none | 1.6 s | Stopped, and not checked |
| 74,120 | 240 s, and 24 s | 1.5 s | Passed, with 25,673,606 right verdicts. The overload was mild: the job did about 190,000 of 222,000 a second |
| 115,695, at which it once failed | 150 s, and 15 s | **3.2 s**, as checkpoints began | It worked off a backlog with waits of 41 s, and was stopped during its check |

**At `a9ad27a` it passed at full length**, in one run, with no takeover or change of leader, and all 84,851,311 verdicts right. The engine had two cores, the broker and the clients four, and files were in memory.
A search with trials of 30 s had found a peak of 123,055 a second (164,504 when saturated), so the rate was 86,138. The overload left waits of up to 99 s, and its backlog cleared in 174 s. Output never stood still for more than 0.6 s.

But **payments waited up to 13.4 s before the overload**, and over 2 s in a third of those 600 seconds, though none did in the first two minutes. When they were looked at, both cores were full and no state had spilled.
The state was growing, and so was the load on the machine's other cores, which was at most 118 during the search and reached 197. How much each took is not known. So this run shows that no worker is blamed, and not that 70% of a short search's peak is comfortable.
The reports are in `bench/results/calm-full-length.log`.

`wide` ran once at `a04dc4b`, at its default of 200 payments a second for each task, on ten cores, at parallelism 512 with bounded carry alone. At `tolerate` 1 it held, with a p99 wait of 569 ms.
At `tolerate` 2 it **did not hold**: the p99 was 1,475 ms and the worst wait 2.5 s, with 9.93 cores busy. It had held there at `066328d`, on 8.97. That build was not run beside it, so whether the code or the machine is slower is not known.
Every verdict was right.

## On an eight-core VM

Through one Kafka broker, at `8a36e6d`, each once, on an eight-core VM of its own that ran nothing else. Eight workers had four cores, and
the broker and the clients the other four. The reports are in `bench/results/recovery-eight-cores.jsonl`.

| scenario | peak, and rate | worst wait after each fault, ms | promise of 2 s |
| --- | --- | --- | --- |
| `crash` | 395,555; 276,888 | 228, 245, 306, 265, 594, 319, 373, 286, 1,293, 1,553 | met |
| `rolling` | 535,187; 374,630 | 306, 306, 236, 267, 333, 323, 357, 334, 618, 280 | met |
| `coordinator` | 382,673; 267,871 | killed: 194 to 245; paused: 643 to 698 | met |
| `silence` | 317,856; 222,499 | 764, 1,221, 576, 581, 851, 1,029, 654, 1,498, 968, 1,137, 1,062, 1,038 | met |
| `neighbours` | 215,484; 150,838 | 291, 428, 368, 697, 1,302, 409, 1,719, 805, **6,163**, **36,934** | **missed** |

Every verdict of the first four was right. Those of `neighbours` could not be checked: the broker died near the end, probably of a full disk.
`calm` passed at full length, with no takeover, a worst wait of 417 ms and 31,432,975 right verdicts. It ran at the default of 40,000 a second
and then three times that, which is far below the peak.

### Why `neighbours` missed

Its takeovers were quick: but for the last, the frontier moved again within 110 ms. The waits grew afterwards, while new standbys were
copied. By then the state had spilled. `tarn run` splits half of a machine's memory between its workers, and rows get a little under half of a
worker's budget, which was about 1 GB there. At `tolerate` 2 every row is held three times, and after a double kill six workers may hold them all.

To tell spilling from copying, we ran the scenario twice with the same inputs and only `--memory` changed. That was at `1380ecc`, with 640-byte
profiles and 70,000 a second, on three cores of an overloaded machine, and with files in memory so that no disk could fill. So only the contrast counts.

| `--memory` | worst wait after each fault, ms | protected again, at worst | share of the cores: reading and spilling, and copying |
| --- | --- | --- | --- |
| 4 GiB | 333, 261, 287, 301, 308, 435, 389, 353, 661, 484 | 8.9 s | 3%, 11% |
| 1 GiB | 416, 370, 292, 574, 1,230, 1,050, **74,369** | 28 s | 32%, 7% |

The first was correct. The second is read from its progress lines, and was stopped before its verdicts had been checked. After its seventh fault
it did about 51,000 a second, with no core idle, and so never caught up while the load lasted.

So copying is not enough to cause the miss, and spilling is. A job that spills has a lower peak, and a rate that was 70% of the old one
can be above the new one. A failure brings that moment forward, and [a spilled state stays spilled](#three-ways-to-fall-behind-for-good).
**This is not mended.** Two things might help, and neither has been tried: placing standbys by the memory that a worker has left, and taking a state back out of
RocksDB once it fits again. Whether the last two faults of `crash` were slow for the same reason is not known. Its largest worker had 1.2 GB resident.

On eight cores of a quiet 32-core EPYC VM, at `1380ecc` and `tolerate` 2, the search found a peak of 707,146 a second (p99 wait 254 ms, all
46,069,976 verdicts right). A limit of 640 s on the whole command ended it before `neighbours` had reported, so there is no figure for its faults.

## The earlier runs

Through one Kafka broker, with eight workers on three cores of a shared 32-core Xeon VM, at `669183d` with `855fb9b`. The broker and
the clients had three or four more. The reports are in `bench/results/recovery.jsonl`, and no verdict that was checked was wrong.

The other cores were busy, and what three cores could do moved with them: the same search found 195,711 a second, and 278,241
fifty minutes later. So 70% of a peak often left far less than 30% to spare. These runs kept the cores 89 to 96% busy.

| scenario | peak, and rate | worst wait after each fault, ms | promise of 2 s | aim |
| --- | --- | --- | --- | --- |
| `crash` | 278,241; 194,768 | 258, 295, 344, 541, 270, 387, 940, 265, 663, 940 | met | 0.5 s: 6 of 10 |
| `rolling` | the same | 288, 268, 288, 288, 545, 696, 358, 1,002, 646, 1,160 | met | 0.5 s: 5 of 10 |
| `rolling` again, on a slower host and a trial build | the same | 563 to **3,472** | **missed twice** | none |
| `coordinator` | the same | killed: 221 to 360; paused: 717 to 1,229 | met | 1 s: 9 of 10 |
| `neighbours` | 181,186, which did not hold; 126,830 | 855, 1,511, 1,422, 919, 924, 680, 1,098, 1,958, 1,094, 581 | met | 1 s: 5 of 10 |
| `silence` | 241,787; 169,250 | 1,514, 1,677, 977, **2,429**, **3,880**, 1,361, 1,385, **2,859**, 1,124, 1,281, **5,738**, 1,492 | **missed** | 1 s: 1 of 12 |

Output never stood still for more than 1.2 s in that `silence`; the rest is [one worker falling behind](#the-milliseconds). Another,
stopped after ten faults, had three waits over 2 s and a worst of 6.2. At 125,000 a second and `4259a3c`, eleven faults cost 796 to
1,583 ms, and the first, which met a cold broker's backlog, 3,680. A job was unprotected for 1.4 to 11 s after each fault.

**`calm` failed, by one false alarm.** It ran at full length, on two cores at 115,695 a second (70% of 165,279). The ten minutes and the
overload had no alarm, the backlog cleared in 223 s, and all 119,691,155 verdicts were right. But in the warm-up a sound worker was
evicted as too slow. [That is mended](detection.md), and the full length has since passed at a lower rate.

**`rollback` met its aim narrowly**, in the one run with ten faults and checked answers: at `b64f3db`, on three cores with files in memory, at 70% of a
peak of 218,377. Its worst wait was 25.3 s. The gap grows with each fault, as the faults come later in the interval. Most earlier runs outgrew
the disk and were stopped. Their gaps are read from one-second progress lines, and may be a second off.

| rate | gap after each fault, s | |
| --- | --- | --- |
| 152,863, at `b64f3db` | 2.3, 6.7, 5.3, 10.3, 9.8, 13.7, 17.9, 16.0, 19.0, 19.6 | all 83,166,122 verdicts right |
| 137,000, at `4259a3c` | 4.2, 7.5, 6.7, 13.2, 15.5 | checked |
| 137,000 | 7, 5, 9, 9, 11, 17, 19, 11, 14, 15 | not checked |
| 194,768 | 6, 7, 15, 11, 17 | not checked |
| 194,768 | 8, 16, **22**, **23** | not checked; the aim of 20 s is **missed** |

In one gap of 11.2 s, the restore took 2.7 s and the replay 7.8, with no core idle. The replay's profile is the job's own code. Its
length is up to the interval and the ten seconds that a checkpoint takes, and more while faults keep checkpoints from completing.
With a quarter of the room for unsent frames, the worst gaps of three faults were 7.0 and 7.5 s against 9.9 and 9.6. But saturated
rates were 250,000 to 386,000 against 303,000 to 362,000, so only a replay's room was cut. That was not measured apart.

**A busy disk** holds a takeover up only through the control store, if that is `tarn run`'s. Beside a writer of 0.4 to 1.1 GB a second, no
loop was seen to wait for the disk, but one assignment in six waited 0.9 s for its sync, and cost 1,268 ms. An earlier `crash` through the
embedded log, on a disk that others were using, had a wait of 13.6 s, of which 11 passed before the input was acknowledged.

Before these, at `1d64e5c` and `5f76f8d`, the worst waits were 1,489 ms (`crash`), 1,102 (`rolling`), 743 (`coordinator`), and 1,776 (`silence`, but
at 103,000 a second). [background-work.md](background-work.md) and [trading-places.md](trading-places.md) say what was done before that.

## Against the baseline

`crash` on a quiet EPYC VM, the two commits in turn: eight workers on eight cores, at 539,000 payments a second, with files in memory.
That is 70% of a peak that was found on a disturbed host, and is probably low. Every verdict that was checked was right.

| | worst wait over ten kills, ms | p99 wait, ms | protected again, at worst |
| --- | --- | --- | --- |
| baseline, `9bdf551` | not done within 200 s; 1,053; 876 | 537, 459 | 5.0 s |
| `1d64e5c` | 272, 337, 293 | 87, 141, 88 | 4.3 s |

## The milliseconds

The takeover is the small part. After a kill, the new assignment is out 1 to 9 ms after the death is noticed (once, 286), decisions
are gathered by 20 to 60 ms, and the frontier moves again at 50 to 150 ms. A silent worker first costs the 500 ms that it takes to
notice, and one that is cut off only in part 700 to 1,000. The slowest lookup adds 200.

The rest is catching up with too little to spare. With a sixth of the cores idle, most runs of six kills stayed under 400 ms. With
none idle, the median wait can stay at 400 ms while the worst climbs to 3.5 s over ten seconds. We take it that the worker with the
most tasks gets no more than an equal share of the cores, and that all of its shortfall lands on its own sources, whose steps are
the smallest. Larger steps for a source that is behind might spread it. That has not been tried.

## Three ways to fall behind for good

**A failure pushed a worker out of its memory.** A state that has once spilled costs several times as much, so a job that kept up
before no longer does. First it was the default of 1 GiB for a worker that is started by hand, which is now a share of the
machine's. Then it happened with 3 GiB: standbys were placed by their count, and after six faults workers held from one to four
copies of the one vertex that has nearly all the state. Each vertex is now spread evenly first. That run was also far above the
peak of its setting, as we learned later: a network namespace for each worker seems to cost more than we had assumed, though the machine's other load differed too. Sizes of state are
still not reported to the leader, and a spilled state never goes back to being cheap.

**Evictions fed the overload.** See [detection.md](detection.md).

**Reordering was quadratic.** In a full-length `calm`, throughput sank from 240,000 a second to 90,000 after 40 s of overload, which
is less than the ordinary load, and stayed there. One road lags far behind in overload, so hot cards have very long lines of waiting
records, and a line was one value that each step decoded and wrote again. Now all but a line's front is kept in a row for each number.
A backlog then drains at about 155,000 a second on two cores.

## The checkpoint interval, and the state

`sweep` kills late in the interval: ten times at 5 s, five at 30 s and at each size of state, and once at 300 s. Tarn (`5bb3491`) and
the baseline had eight workers on three cores, at 30,000 payments a second. Flink, on RocksDB with its tuned settings and a warm spare,
had four subtasks on four cores at 15,000, two kills (one at 300 s), and 1 s checkpoints where the state varies. On three cores it
could not keep up with 30,000, in a run that partly shared those cores with builds. These are not peak rates.

![Worst wait against the checkpoint interval and the state](../docs/plots/sweep.svg)

The runs are in [sweep.jsonl](../bench/results/sweep.jsonl).

| worst wait, s | Tarn | baseline, `9bdf551` | Flink |
| --- | --- | --- | --- |
| checkpoints every 5 s | 0.45 | 3.6 | 15 |
| every 30 s | 0.24 | 0.55 | 59 |
| every 300 s | 0.24 | 0.26 | 428 |
| 500,000 cards | 0.25 | 0.34 | 4.1 |
| 5,000,000 cards | 0.27 | 0.90 | 6.7 |

The baseline's 3.6 s is a cold broker's, and not its own: inputs waited 1.5 s to be acknowledged, and its other nine kills were
under 0.5 s. It has frequent cuts too. The classic settings, at `ba47ec5` and 50,000 a second, gave 0.38, 0.78 and 3.5 s at 5, 30 and
120 s. A first pass of this sweep shared its cores with builds. It had waits of up to 5.8 s, with no fault as well, and was run again.
[cut-interval.md](cut-interval.md) has the trade between cuts and replay.

## A long log

`long-log --rate 100000`, once, on five cores of a shared 32-core Xeon VM, had 79 million records (13 GB) on disk. It replayed
1.07 million a second, for 12.3 s, and was correct. The largest worker went from 0.9 to 1.6 GB. The five stages that served
the replay kept 99 or 100% of their rate. The last stage serves none, and kept 87%, which is what seven of its eight
producers can give it. An earlier run with 32 million had three stages under 90%, probably for the same reason.
