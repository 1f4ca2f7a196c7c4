# Against Flink

Four sittings, each on a fresh 32-core AMD EPYC VM that ran nothing else, though its host had other tenants. The engine had
CPUs 0 to 7, with eight workers and `tolerate` 1. One Kafka broker and the clients had 16 to 31. Every run that is
in `bench/results` was checked and correct. The waits were not measured again at `92425c1`. Only the ratio for large state mixes sittings.

| | bar | aim | measured | bar | aim |
| --- | --- | --- | --- | --- | --- |
| payments per core-second, and saturated rate | 5 times Flink on RocksDB, and ahead of the heap | 12 times, and 250,000 per core-second | 8.4 times, and 2.0 times; 139,603 | met | missed |
| p99 wait at 80,000/s | a third of Flink's best | under 100 ms | 57 ms against 485 | met | met |
| wait at peak traffic | p99 under 250 ms | p99.9 too | 82 and 123 ms | met | met |
| state ten times the memory | twice Flink on RocksDB | 4 times | [3.6 times](large-state.md#beside-flink), saturated, one run each | met | missed |
| peak rate from 2 to 16 cores | 75% of linear | 90% | 71%, once | missed | missed |
| an idle worker | under 2% of a core | | 0.8% | met | |
| a saturated worker's memory | within its budget | | at most 0.99 GiB of 1 GiB, on another VM | met | |

**Saturated, Tarn has probably lost a seventh since `fb65b34`**, when it did 165,006 per core-second and 1.3 times
[the baseline](baseline.md)'s work. Flink's figures have hardly moved. [cost-of-a-payment.md](cost-of-a-payment.md) has the suspect.

![Tarn and Flink](../docs/plots/peers.svg)

## At `92425c1`

The command is that of the next section, and so are the cells. The runs are in [peers.jsonl](../bench/results/peers.jsonl)
and [capacity.jsonl](../bench/results/capacity.jsonl). Most of the VM's memory had been touched once beforehand.

| in the order run | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| Tarn | 1,106,052 / 139,746 | 1,114,070 / 139,603 | 969,397 / 121,610 |
| Flink, RocksDB | 136,821 / 17,228 | 132,280 / 16,573 | 119,615 / 15,022 |
| Flink, heap | 618,586 / 77,575 | 519,856 / 65,171 | ended unchecked, as our time on the VM ran out |

**From 2 to 16 cores** (`cores --counts 2,16 --cpus 0-15 --dir /dev/shm`, once) the peak rate went from 252,186 to
1,432,968, which is 71% of linear. It had been 59%, but that is no gain: both ends are lower than they were, and the search
now steps up as well as down. The CPUs waited 400 s for the host meanwhile, and the saturated rates gave 57%.

![The peak rate on 2 and 16 cores](../docs/plots/cores.svg)

**The loss is mostly the VM's.** In another sitting, at `3d28f6d`, one saturated job on two cores did 142,460 payments per
core-second. Eight such jobs at once, which share only the broker, did 91,000 to 98,000 each, and one job on sixteen cores
did 80,848 and then 102,733. The eight had twice the writers, and left a quarter of their cores idle, so they are a rough
yardstick. The profiles on 2 and 16 cores are nearly the same, but for 12% that the first run on sixteen spent on
memory which the VM had never touched. The broker and the clients keep about eleven more cores busy at that rate. Their
Kafka client spun through a linger of 0.5 ms, and with 1 ms its writers take half as much.

**The next two are from a shared 32-core Xeon VM.**

**Within a budget** (`saturate --workers 4 --seconds 40 -- --memory 1GiB`), the largest worker reached 0.91, 0.99 and 0.92 GiB.
It had reached 1.05 there and 1.06 on eight workers, with 350 MiB in the allocator beside the state. So a worker now reads
its resident memory four times a second, and above five sixths of the budget its rows make room. That is feedback, and no
hard limit. It costs up to half of the cache.

**Flink's peak rate on RocksDB** is its saturated rate. On four cores that was 54,968; trials at 51,120 and 54,967 held,
and one at 59,104 did not. The heap's was not searched.

## In turn with Flink, at `fb65b34`

The saturated runs are in [peers-earlier.jsonl](../bench/results/peers-earlier.jsonl). Ratios are of medians. The warm-up was 30 s, which is 10 s
short of the default and may count against Flink's compilers.

```sh
taskset -c 16-31 make bench SCENARIO=peers ARGS="--cpus 0-7 --warm-up 30s --seconds 30 --loads saturated \
    --engines tarn,flink-rocksdb-seldom,flink-heap"
```

**Saturated** for 30 s, which is one checkpoint interval of every engine here. Each cell is payments a second / payments
per core-second. The baseline ran by the same command, with `--engines tarn --bin-dir` and its binaries.

| in the order run | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| Tarn's baseline, `9bdf551` | 853,232 / 106,948 | 998,948 / 125,063 | 1,021,139 / 127,818 |
| Tarn | 1,098,081 / 138,524 | 1,317,289 / 165,006 | 1,323,348 / 165,816 |
| Flink, RocksDB | 128,456 / 16,178 | 136,711 / 17,222 | 135,193 / 17,054 |
| Flink, heap | 647,795 / 81,267 | 633,015 / 79,359 | 564,908 / 70,932 |
| seconds that the VM's CPUs waited for the host | 70 | 4 | 5 |

Round by round, Tarn did 1.30, 1.32 and 1.30 times the baseline's work for each core-second, 8.6, 9.6 and 9.7 times
RocksDB's, and 1.7, 2.1 and 2.3 times the heap's. At `9cf0f74` it had done 0.81 of the baseline's, on a more disturbed VM,
and 8.4 times that of a RocksDB which was checkpointed every second.

**At 80,000 a second**, for 20 s (`--loads steady --engines tarn,flink-changelog`). Each cell is p50 / p99 wait in ms.

| | round 1 | round 2 | round 3 | cores busy |
| --- | --- | --- | --- | --- |
| Tarn | 29 / 56 | 30 / 58 | 29 / 57 | 2.6 to 2.8 |
| Flink, changelog, 100 ms | 237 / 430 | 305 / 664 | 285 / 485 | 7.4 to 7.8 |

That is Flink's quickest setting: in the earlier sitting RocksDB's p99 was 2.2 s or more, and the heap's 31 s. Tarn then
kept 2.4 cores busy, so it has become no cheaper at this rate.

## Tarn alone, at `8a3858f`

The runs are in [capacity.jsonl](../bench/results/capacity.jsonl).

**The peak rate** on eight cores (`peak --kafka`, once) was 770,385 a second, held for 60 s with p99 wait at 231 ms.
Saturation gave 1,029,856, and three rates between did not hold. The CPUs waited 249 s for the host during this search
and the next run, so it is probably low: it had been 888,104 at `ba47ec5`. At **peak traffic**, 539,365 a second for 65 s,
p50, p99 and p99.9 were 40, 82 and 123 ms, and the worst wait 319 ms. On **the embedded log** (`peak`, once), its CPU
included, the peak rate was 733,609.

The next figures have their files in `/dev/shm`. Those from `saturate` are of 10 s, too short to meet a checkpoint.

| thousands of payments a second | `saturate`, three rounds | `cores`, the peak rate, once |
| --- | --- | --- |
| 2 cores | 353, 359, 395 | 337 |
| 16 cores | 1,732, 1,932, 2,041 | 1,601 |
| 8 cores, `tolerate` 0 | 1,463, 1,769, 1,815 | |
| 8 cores, `tolerate` 1 | 1,210, 1,300, 1,355 | |
| 8 cores, `tolerate` 2 | 910, 1,001, 1,022 | |

- The first standby costs 27% of the rate, and two cost 43%.
- From 2 to 16 cores the peak rate was 59% of linear, and the saturated rate 67%. Copies of `tarn-state`'s `measure`
  example, which share nothing, reached 75% of linear when sixteen ran at once, and 57% when thirty did.

**Idle** for 30 s, a worker took 0.8% of a core, the busiest 0.9%, and the leading coordinator 1.7%.

**A crowd** of 600 workers at parallelism 512, on 28 cores of the Xeon VM at `ca7c7e9` with files in memory, started in 4.3 s. A minute at 25,000 a
second raised no false alarm, with a median wait of 540 ms. Ten kills made ten takeovers and no rollback, with worst waits of 1.1 to 1.5 s, and every verdict
was right. It kept 22 cores busy, and at so low a rate its recovery bytes were 0.61 of the payload. At `ba47ec5`, on 32 EPYC cores at 30,000 a second, the
median had been 1,065 ms and the worst waits 1.6 to 5.5 s. Eight cores were too few for that build: it took 100 s to start, and passed almost nothing.
