# Against `72ae7e51`

These runs compare `c8ce9675` with the release before it. They time all the changes together, so they do not say what each one gains. [Earlier runs](#earlier-70deafa2), of `70deafa2`, are at the end.

**Recovery is much quicker. At steady rates a core does 4 to 15% more. The saturated rate is 6 to 15% lower, where the goal was 1.7 times as high.**

[Later runs](second-look-at-speed.md) found the saturated rate level, and showed that no checkpoint fell in the time measured here.

**[The latest runs](#later-2fc78252-at-peak-traffic), of `2fc78252`, strike their faults at up to twice these rates. There `crash` and `neighbours` miss their goals, and three runs are unchecked, two with waits of 9 s or more.**

## Method

The two commits took turns, the old one first, three times each, on a 32-core EPYC VM with 128 GiB that ran nothing else. No run was made first to warm it. Each scenario had eight workers on eight cores, its own broker, a fresh seed, and its files in memory, so
no disk was timed. The new commit's `tarn-bench` drove both.

```sh
common="--bin-dir $PWD/target/release --dir /dev/shm --workers 8 --kafka"
full="--preload 640000 --warm-up 11s"
left() { taskset -c 8-15 tarn-bench "$@" $common --cpus 0-7; }
right() { taskset -c 24-31 tarn-bench "$@" $common --cpus 16-23; }

taskset -c 8-31 tarn-bench saturate $common --cpus 0-7 --seconds 12
left steady --rate 400000 --warm-up 12s --seconds 12 &
right steady --rate 33600 --warm-up 15s --seconds 12; wait
left crash $full --rate 384000 --faults 6 &
right neighbours $full --rate 339000 --faults 4; wait
# The new commit only:
left silence --signals-only $full --rate 384000 --faults 4 &
right coordinator $full --rate 384000 --faults 4; wait
left silence --slow processor $full --rate 384000 --faults 4
```

The rates under faults are [those of the scheduler's first runs](slack.md#measured), and not a share of this VM's peak, which was not searched for.

**Only the second pair of runs was quiet.** In the others, the host's other tenants stole up to half of the engine's time, and mostly more from the old commit. So the second pair is the fair comparison, and it is a single pair. For `saturate`, the third was quiet too.

All 23 runs of the new commit finished, with every verdict right and no rollback. So did 11 of the old commit's 15. Its first and third `crash` and `neighbours` reached a limit of 210 s, and are unchecked.

## Saturated

No cards were loaded first. The backlog never ran out, and the waits are mostly time spent in it.

| commit | run | payments a second | for each core-second | p50, p99 and worst wait, s | stolen | checkpoints | peak memory, GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `72ae7e51` | 1 | 592,825 | 78,904 | 2.9, 5.4, 6.4 | 7.4% | 0 | 8.6 |
| | 2 | 1,197,598 | 149,961 | 3.3, 4.9, 5.4 | 0% | 0 | 10.1 |
| | 3 | 1,211,469 | 151,664 | 3.3, 5.6, 5.8 | 0% | 0 | 10.1 |
| `c8ce9675` | 1 | 970,651 | 126,149 | 3.4, 4.9, 5.3 | 5.4% | 1 | 9.8 |
| | 2 | 1,117,692 | 140,243 | 3.5, 5.6, 6.2 | 0% | 1 | 11.4 |
| | 3 | 1,023,065 | 128,496 | 3.5, 5.2, 5.7 | 0.3% | 1 | 10.6 |

A core-second does 0.86 times as much by the medians, and 0.94 and 0.85 times in the two quiet pairs.
Checkpoints are counted over the whole run. Whether the new commit's one fell in the measured 12 s was not recorded, so these runs do not show that [checkpoints explain the loss](rows.md#checkpoints-may-explain-the-regression).

On another VM the same case then ran with `--checkpoint-interval 1h`, so with no checkpoint, against the later `fdc99c9c`. At most 0.1% was stolen, and every verdict was right.

| for each core-second | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| `72ae7e51` | 106,105 | 135,192 | 141,367 |
| `fdc99c9c` | 146,808 | 139,032 | 126,414 |

The medians differ by 1.03 times, which is inside the old range. So checkpoints may explain the loss, but the rewritten rows and stages show no gain even without them.

## Steady and light

Here too each new run counted one checkpoint, and each old run none.

| payments a second for each worker | commit | run | for each core-second | p50, ms | p99, ms | worst, ms | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50,000 | `72ae7e51` | 1\* | 73,035 | 7,242 | 8,159 | 8,308 | 39.6% |
| | | 2 | 71,721 | 36.4 | 72.2 | 239 | 0% |
| | | 3 | 71,300 | 108.0 | 219.1 | 355 | 20.1% |
| | `c8ce9675` | 1 | 77,742 | 53.2 | 96.3 | 268 | 15.8% |
| | | 2 | 82,354 | 32.4 | 66.6 | 258 | 0% |
| | | 3 | 74,402 | 45.1 | 87.0 | 251 | 8.2% |
| 4,200 | `72ae7e51` | 1 | 12,551 | 97.8 | 170.0 | 283 | 52.1% |
| | | 2 | 14,660 | 25.3 | 52.2 | 185 | 0% |
| | | 3 | 11,417 | 57.9 | 131.1 | 229 | 31.5% |
| | `c8ce9675` | 1 | 13,567 | 37.4 | 68.1 | 195 | 15.7% |
| | | 2 | 15,275 | 27.6 | 54.5 | 193 | 0% |
| | | 3 | 13,115 | 32.5 | 60.4 | 176 | 6.5% |

\* It did not hold its rate: the input's own acknowledgement took 8 s.

In the quiet pair a core-second does 1.15 times as much at the higher rate, and 1.04 times at the lower. By the medians both are 1.08.

## Workers killed

| scenario | commit | run | each fault's worst wait, ms | protected again, s | p50, ms | p99, ms | payments for each core-second | stolen | checkpoints |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `crash` | `72ae7e51` | 2 | 311; 332; 568; 371; 675; 488 | 6.7, 4.1, 6.8, 8.6, 11.1, 9.9 | 39 | 251 | 62,008 | 0% | 4 |
| | `c8ce9675` | 1 | 428; 362; 365; 382; 496; 484 | 5.8, 3.1, 3.1, 3.0, 4.9, 5.4 | 100 | 297 | 70,357 | 23.2% | 4 |
| | | 2 | 363; 221; 248; 261; 292; 256 | 7.1, 1.8, 1.9, 1.8, 2.0, 1.8 | 41 | 165 | 61,444 | 0% | 2 |
| | | 3 | 626; 315; 262; 282; 264; 342 | 8.2, 2.7, 1.9, 2.4, 2.7, 2.9 | 84 | 350 | 60,272 | 9.4% | 2 |
| `neighbours` | `72ae7e51` | 2 | 340; 857; 1,283; 6,151 | 10.0, 4.0, 8.0, 8.8 | 101 | 4,424 | 48,640 | 0% | 2 |
| | `c8ce9675` | 1 | 516; 463; 677; 1,041 | 7.4, 5.5, 6.3, 7.7 | 160 | 453 | 57,411 | 17.8% | 4 |
| | | 2 | 537; 380; 493; 430 | 10.7, 3.3, 3.3, 3.1 | 78 | 311 | 53,282 | 0% | 2 |
| | | 3 | 1,190; 430; 517; 582 | 12.6, 5.0, 5.4, 6.6 | 185 | 590 | 47,702 | 4.6% | 2 |

The new commit's first `crash` also had a wait of 549 ms that belongs to no fault.

The four unfinished runs of the old commit left only their lines of progress, with no figure for stolen time:

- In the first two it never caught up, and waits reached 30 s in `crash` and 42 s in `neighbours`. Just before, 40 to 52% of the time was being stolen, so this says little about the engine.
- In the last two, waits after the cards were loaded reached 1.7 s and 8.8 s. Both benchmarks then fell silent at 142 s, as `crash` began its check. The VM may have run out of memory; that was not confirmed.

## Paused and slow workers, and the leader

These are of `c8ce9675` alone. There was no time for the old commit, or for a third run of the last scenario.

| scenario | run | each fault's worst wait, ms | protected again, s | p50, ms | p99, ms | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| `silence --signals-only`: paused and slow by turns | 1 | 705; 852; 703; 925 | 7.2, 4.3, 2.5, 4.5 | 93 | 537 | 13.6% |
| | 2 | 578; 847; 429; 651 | 7.0, 4.2, 1.9, 4.0 | 46 | 412 | 0% |
| | 3 | 804; 1,007; 595; 854 | 8.3, 5.0, 2.4, 4.3 | 96 | 594 | 12.7% |
| `coordinator`: killed and paused by turns | 1 | 409; 696; 288; 740 | | 82 | 524 | 17.8% |
| | 2 | 387; 657; 240; 751 | | 40 | 469 | 0% |
| | 3 | 476; 758; 274; 726 | | 88 | 549 | 17.5% |
| `silence --slow processor` | 1 | 890; 815; 858; 669 | 7.0, 3.9, 4.1, 4.0 | 48 | 518 | 0.2% |
| | 2 | 1,002; 805; 717; 634 | 6.5, 3.7, 3.7, 3.6 | 36 | 522 | 0% |

No run of the new commit had more takeovers than victims, even with 23% of the time stolen.

## What got worse, or no better

- The saturated rate fell by 6 and 15% for each core-second in the quiet pairs, and peak memory there rose by 13 and 5%.
- In the second pair, the saturated p99 rose from 4.9 to 5.6 s. In the other two it fell.
- In the quiet pair, the light load waited a little longer: 2.3 ms at p50 and p99, and 8 ms at worst. The steady load's worst wait rose from 239 to 258 ms.
- A payment in `crash` costs what it did.
- The first fault of a run, soon after the cards were loaded, is protected no sooner: 7.1 s against 6.7 in `crash`, and 10.7 against 10.0 in `neighbours`. It also gave the new commit's worst wait in each.

Not measured: `9bdf551` (it has [earlier figures](against-flink.md)), 70% of a searched peak, runs of ten faults, cut cables, slow or real disks, spilled state, and two workers to a core.

## Later: `2fc78252`, at peak traffic

**A crash costs 0.70 s at worst, against 3.19 s, but the goal was 0.6. Protection returns later. `silence` has no checked run, and it and `neighbours` each fell many seconds behind once.**

The commits took turns on one VM of the same kind, after 104 GiB of its memory had been touched. Time ran out before the new commit's third turn, but for its backfills.
The rates are 70% of [peaks that were searched for earlier](../bench/results/recovery-quiet-machine.jsonl), with older code on another VM. Only the new commit's `crash` had ten faults.
Every run that finished had every verdict right, no rollback, and at most 0.2% stolen. [The reports](../bench/results/against-72ae7e51.txt) have the seeds.

The two groups below ran side by side. Each command also had `--bin-dir`, `--dir /dev/shm` and `--kafka`, and the new commit's `tarn-bench` drove both.

```sh
full="--workers 8 --preload 640000 --warm-up 11s"
left() { taskset -c 8-15 tarn-bench "$@" $full --rate 767792 --cpus 0-7; }
left crash --input-retention 60s          # the old commit with --faults 4
left silence --signals-only --faults 4    # the new commit only
left coordinator --faults 4               # the new commit only

taskset -c 20-31 tarn-bench saturate --workers 4 --cpus 16-19 --seconds 10
taskset -c 20-31 tarn-bench steady --workers 4 --cpus 16-19 --rate 200000 --warm-up 10s --seconds 10
taskset -c 24-31 tarn-bench steady --workers 8 --cpus 16-23 --rate 33600 --warm-up 10s --seconds 10
# The new commit only, after its backfills and once crash had ended:
taskset -c 24-31 tarn-bench neighbours $full --cpus 16-23 --rate 495002 --faults 4
```

| scenario | commit | faults in a run | worst wait in each run, s | goal, s | protected again, median, s |
| --- | --- | --- | --- | --- | --- |
| `crash` | `72ae7e51` | 4 | 3.19, 2.21, 2.72 | | 6.7 |
| | `2fc78252` | 10 | 0.63, 0.70 | 0.6 | 8.0 |
| `neighbours` | `2fc78252` | 4 | 1.32, at least 13.1\* | 1.0 | 14.7 in the first |
| `silence` | `2fc78252` | 4 | unknown\*, at least 9.5\* | 1.0 | |
| `coordinator` | `2fc78252` | 4 | 0.71, 0.70 | 1.0 | |

\* Cut short unchecked, at a limit of 170 s for `silence` and 230 s for `neighbours`. Only the last lines of progress were kept.

Three of the twenty crashes passed 0.6 s. The median crash cost 0.35 s, against 1.43 s.

**The cause of the long waits is not known.** The two bad runs were side by side. During that turn the VM's processors waited 441 s in all for the host's, against 30 s in the first.
The two may also have filled the memory, which held their brokers' files. Neither guess was confirmed, so the engine is not cleared: it keeps about seven of its eight cores busy at these rates, and has little to catch up with.
The first `silence` had begun its check at 107 s. Running these two side by side, with such short limits, was a mistake. Each needs to be run alone.

| payments for each core-second | `72ae7e51` | `2fc78252` | ratio in each pair | goal |
| --- | --- | --- | --- | --- |
| saturated | 125,796; 125,842; 126,995 | 163,972; 149,956 | 1.30, 1.19 | 1.7 |
| steady | 77,894; 74,228; 70,270 | 86,496; 82,397 | 1.11, 1.11 | 1.7 |
| light | 13,937; 12,404; 13,914 | 12,906; 13,825 | 0.93, 1.11 | 1.8 |
| `crash` | 97,412; 100,342; 99,193 | 106,782; 109,002 | 1.10, 1.09 | |

[Three pairs on another VM](second-look-at-speed.md#on-a-quiet-machine) gave 1.0 saturated and 1.2 light, so neither gain has repeated. Only the steady one has.
The steady p99 fell from between 69 and 73 ms to 65 and 66. The light p99 rose from between 52 and 54 ms to 55 and 56.

`examples/fraud/backfill.py target/release 2000000` did 48,865, 48,822 and 53,205 rows for each CPU second at `--parallelism 1`, and 46,609, 49,034 and 40,330 at 4, where it did 125,000 to 153,000 a second.
Every row was right. The goal of 100,000 for each CPU second is missed on a quiet machine too.

Not measured: Python's Kestrel, whose wheel was not installed for either commit, probably since its build was given only 100 s; `9bdf551`; Flink; slow disks and cut cables; and eight workers on four cores.

## Earlier: `70deafa2`

That commit had [the scheduler](slack.md) and [the store](segments.md), but not the later work on speed or [the one rule](one-rule.md). The method was the same, with four faults in `crash` and three in `neighbours`, and at most 7.8% of the time stolen.
Every verdict was right, but for the starred run, which was cut short unchecked.

| scenario | figure, for each run | `70deafa2` | `72ae7e51` |
| --- | --- | --- | --- |
| `saturate` | payments for each core-second | 107,841; 140,875; 106,888 | 85,287; 147,526; 141,637 |
| `crash` | worst wait, ms | 591; 510; 814 | 8,418 (input was slow too); 595; 783 |
| | payments for each core-second | 57,281; 58,096; 57,695 | 53,557; 62,858; 60,696 |
| `neighbours` | worst wait, ms | 1,635; 698; 1,093 | at least 4,299\*; 764; 3,639 |
| | p50, ms | 245; 157; 238 | \*; 86; 180 |
| | payments for each core-second | 47,621; 47,760; 46,674 | \*; 52,678; 51,503 |

Over twelve crashes, the median worst wait fell from 567 to 327 ms, and the median time until protection from 6.3 to 2.8 s.
A core-second did 5% fewer payments in `crash` and 9% fewer in `neighbours`. The cause was [looked for later](rows.md#checkpoints-may-explain-the-regression).
