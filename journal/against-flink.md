# Against Flink

Two sittings, each on a fresh 32-core AMD EPYC VM that ran nothing else, though its host had other tenants. The engine had
CPUs 0 to 7, with eight workers and `tolerate` 1. One Kafka broker and the clients had 16 to 31. Every run below was
checked and correct. No ratio mixes the sittings.

| | bar | aim | measured | bar | aim |
| --- | --- | --- | --- | --- | --- |
| payments per core-second, and saturated rate | 5 times Flink on RocksDB, and ahead of the heap | 12 times, and 250,000 per core-second | 8.4 times, and 1.3 times; 99,540 | met, with RocksDB at 1 s checkpoints | missed |
| p99 wait at 80,000/s | a third of Flink's best | under 100 ms | 59 ms against 453 | met | met |
| wait at peak traffic | p99 under 250 ms | p99.9 too | 114 and 176 ms | met | met |
| state ten times the memory | twice Flink on RocksDB | 4 times | not run; [2.0 times at three times the memory](large-state.md) | | |
| rate from 2 to 16 cores | 75% of linear | 90% | 70% | missed | missed |
| an idle worker | under 2% of a core | | 2.6% | missed | |

**No gain over [the baseline](baseline.md) was shown.** By medians, `9cf0f74` did 0.81 of its work for each core-second.

![Tarn, Flink and the baseline](../docs/plots/peers.svg)

## In turn with Flink, at `9cf0f74`

The runs are in [peers.jsonl](../bench/results/peers.jsonl). Each measured 30 s, half the default, which is one of Tarn's
checkpoint intervals. Two combinations that no bar rests on were run only once. Ratios are of medians.

**Saturated**, after 30 s of warm-up. Each cell is payments a second / payments per core-second.

| in the order run | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| Flink, RocksDB, 1 s checkpoints | 93,708 / 11,789 | 96,674 / 12,171 | 63,738 / 8,091 |
| Tarn | 790,161 / 99,540 | 1,153,230 / 144,462 | 682,835 / 86,212 |
| Flink, heap, 30 s | 609,323 / 77,223 | 489,069 / 61,306 | 595,762 / 74,689 |
| Flink, changelog, 100 ms | 245,875 / 31,132 | | |
| Tarn's baseline, `9bdf551` | 985,424 / 123,382 | 1,013,331 / 126,849 | 947,339 / 118,709 |
| seconds that the VM's CPUs waited for the host | 198 | 19 | 86 |

- Round by round, Tarn did 8.4, 11.9 and 10.7 times RocksDB's work for each core-second, 1.29, 2.36 and 1.15 times the
  heap's, and 0.81, 1.14 and 0.73 times the baseline's.
- Tarn's best round was the quietest, so the host may explain its spread. But the baseline hardly moved, and the host's
  waits are known only for whole rounds. A slowdown since the baseline is not ruled out.
- `peers` gives RocksDB the checkpoints that suit recovery. With 30 s ones, an earlier measurement on a Xeon gave 20,700
  for each core-second. That setting was not run here, and against it the bar of 5 times is open.
- The warm-up was 10 s short of the default, which may count against Flink's compilers.

**At 80,000 a second**, after 40 s of warm-up. Each cell is p50 / p99 wait in ms. The host kept the CPUs waiting for
about 1 s in each round.

| | round 1 | round 2 | round 3 | cores busy |
| --- | --- | --- | --- | --- |
| Flink, RocksDB, 1 s | 1,573 / 11,534 | 1,221 / 2,196 | 2,589 / 7,373 | 7.8 to 7.9 |
| Tarn | 30 / 59 | 30 / 59 | 30 / 63 | 2.4 to 2.5 |
| Flink, changelog, 100 ms | 235 / 453 | 268 / 545 | 225 / 420 | 6.8 to 7.4 |
| Flink, heap, 30 s | 15,073 / 30,671 | | | 3.2 |

RocksDB is near its limit at this rate. In rounds 1 and 3 it was still working off the backlog from its warm-up.

## Tarn alone, at `ba47ec5`

The runs are in [capacity.jsonl](../bench/results/capacity.jsonl), one of each.

**The peak rate** on eight cores was 888,104 a second, held for 60 s with p99 wait at 688 ms. Saturation gave 1,026,830,
and 954,951 did not hold. At **peak traffic**, 621,672 a second for 65 s and so two checkpoint intervals, p50, p99 and
p99.9 were 47, 114 and 176 ms, and the worst wait 327 ms.

The next figures are from 12 s of saturation, too short to bear a fair share of checkpoints. They are upper bounds: in the
one search made, the peak was 86% of its bound.

| | payments a second | per core-second |
| --- | --- | --- |
| 2 cores | 231,999 | 119,139 |
| 4 cores | 492,231 | 123,609 |
| 8 cores | 994,175 | 124,623 |
| 16 cores | 1,306,156 | 93,315 |
| `tolerate` 0 | 1,366,733 | 170,974 |
| `tolerate` 1 | 1,060,389 | 132,853 |
| `tolerate` 2 | 793,974 | 99,761 |
| the embedded log, its CPU included | 897,328 | 115,629 |

- Up to eight cores the rate is linear. At sixteen, appends waited 4 s, the backlog all but ran out and two cores were
  idle, so the limit found was probably the clients' or the broker's. The bar is missed as measured.
- The first standby costs 22% of the rate, and two cost 42%.
- On the embedded log, too, it was the appends that fell behind.

**Idle** for 30 s, a worker took 2.6% of a core, the busiest 3.0%, and the leading coordinator 5.3%.

**A crowd** of 600 workers at parallelism 512, on all 32 cores, started in 4.9 s. A minute at 30,000 a second raised no
false alarm, but p50 and p99 waits were 1,065 and 1,851 ms. Ten kills made ten takeovers and no rollback. Their worst
waits were 1.6 to 5.5 s, three of them over 2 s, and protection was back in 2.6 to 11.3 s. The CPUs waited 426 s for the
host in this run. Eight cores are too few: there it took 100 s to start, passed almost nothing, and was ended unchecked.
