# `70deafa2` against `72ae7e51`

[The scheduler](slack.md) and [the store](segments.md) had been timed under faults only in single runs. These runs compare all the changes together with the release before them, so they do not say what each one gains.

**Recovery from one crash is quicker, and the worst runs are much better. A payment costs more CPU, and the saturated rate may have fallen.**

## Method

The two commits took turns, the old one first, three times each, on a 32-core EPYC VM that ran nothing else. Its host had other tenants. Each scenario had eight workers on eight cores, its own broker, a fresh seed, and its files in memory, so
no disk was timed. The new commit's `tarn-bench` drove both. `saturate` ran alone, and then the other two ran side by side, with all ten million cards loaded.

```sh
common="--bin-dir $PWD/target/release --dir /dev/shm --workers 8 --kafka"
taskset -c 8-31 tarn-bench saturate $common --cpus 0-7 --seconds 12
taskset -c 8-15 tarn-bench crash $common --cpus 0-7 --rate 384000 --preload 640000 --warm-up 10s --faults 4 &
taskset -c 24-31 tarn-bench neighbours $common --cpus 16-23 --rate 339000 --preload 640000 --warm-up 10s --faults 3
```

The fixed rates are [those of the scheduler's first runs](slack.md#measured), and not a share of this VM's peak. Of the 18 runs, 17 finished, with every verdict right and no rollback. The old commit's first `neighbours` reached a limit of 166 s
while its verdicts were being checked. It is unchecked, and its figures come from its last lines of progress.

## Saturated

No cards were loaded first.

| commit | run | payments a second | for each core-second | stolen | peak memory, GB |
| --- | --- | --- | --- | --- | --- |
| `72ae7e51` | 1 | 674,595 | 85,287 | 1.2% | 8.8 |
| | 2 | 1,177,223 | 147,526 | 0.1% | 9.7 |
| | 3 | 1,118,359 | 141,637 | 1.5% | 9.9 |
| `70deafa2` | 1 | 857,744 | 107,841 | 0% | 10.8 |
| | 2 | 1,122,425 | 140,875 | 0% | 11.4 |
| | 3 | 847,096 | 106,888 | 0.4% | 10.5 |

The new median is 23% lower, and its best run 5% lower. That median lies inside the old range, and stolen time does not explain the spread, so three runs cannot give the size of a loss. They show no gain.
Each new run also completed a checkpoint at some point, and no old one did. Whether its work fell in the measured 12 s was not recorded.

## One worker killed (`crash`)

| commit | run | each fault's worst wait, ms | protected again, s | p50, ms | p99, ms | payments for each core-second | stolen | checkpoints |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `72ae7e51` | 1 | 8,418; 1,814; 1,689; 1,185 | 26.1, 11.3, 7.2, 7.6 | 467 | 6,619 | 53,557 | 5.3% | 3 |
| | 2 | 390; 536; 595; 471 | 6.4, 3.2, 6.2, 5.6 | 50 | 291 | 62,858 | 0.4% | 1 |
| | 3 | 522; 783; 539; 476 | 7.4, 3.9, 4.9, 4.6 | 84 | 408 | 60,696 | 7.8% | 2 |
| `70deafa2` | 1 | 591; 348; 591; 310 | 7.8, 2.7, 6.0, 3.1 | 131 | 375 | 57,281 | 5.6% | 2 |
| | 2 | 510; 328; 284; 288 | 7.2, 2.0, 2.2, 2.0 | 52 | 248 | 58,096 | 0% | 2 |
| | 3 | 814; 326; 311; 275 | 10.1, 2.9, 2.4, 2.5 | 94 | 395 | 57,695 | 5.2% | 2 |

Over twelve faults, the median worst wait fell from 567 to 327 ms, and the median time until protection from 6.3 to 2.8 s. The old commit's first run is not all the engine's doing: the input's own acknowledgement took 1,139 ms at p99 there, and at most 41 ms in any other run.

## Two killed, at `tolerate` 2 (`neighbours`)

| commit | run | each fault's worst wait, ms | protected again, s | p50, ms | p99, ms | payments for each core-second | stolen | checkpoints |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `72ae7e51` | 1, cut short | the last: at least 4,299 | the last: 15.8 | | | | | |
| | 2 | 561; 764; 298 | 10.0, 3.8, 3.7 | 86 | 496 | 52,678 | 0.2% | 1 |
| | 3 | 725; 1,144; 3,639 | 14.0, 6.2, 9.2 | 180 | 3,047 | 51,503 | 5.4% | 2 |
| `70deafa2` | 1 | 1,011; 1,635; 626 | 16.4, 8.4, 6.9 | 245 | 926 | 47,621 | 3.5% | 2 |
| | 2 | 698; 464; 419 | 9.9, 4.2, 4.2 | 157 | 401 | 47,760 | 0% | 2 |
| | 3 | 1,093; 575; 659 | 17.2, 6.8, 6.5 | 238 | 586 | 46,674 | 2.5% | 2 |

The old commit passed two seconds in two runs, and the new one in none. In the quiet runs their worst waits are alike. Protection is not clearly quicker.

## What got worse, or no better

- At fixed rates a core-second does 5% fewer payments in `crash` and 9% fewer in `neighbours`, by the medians. The cause was [looked for later](rows.md#the-regression-was-checkpoints-and-noise).
- The median wait in `neighbours` rose, from 86 to 157 ms in the quiet runs.
- The first fault of a run, soon after the cards were loaded, always took longest to be protected again. Leaving out the old commit's first runs, that has not improved. It also gave the one wait above 0.6 s after a single crash in the new code.

Not measured: `9bdf551` (it has [earlier figures](against-flink.md)), runs of ten faults, real disks, spilled state, and two workers to a core.
