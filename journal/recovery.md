# Where the wait goes when a worker dies

## The runs

Commit `da5111a`, through one Kafka broker, with eight workers on four cores of a Xeon VM whose other cores, and disk,
were busy with builds and tests. A search gave a peak of 197,996 payments a second, so the rest ran at 138,597. Each
scenario ran once, and no run had a wrong verdict. The reports are in `bench/results/recovery.jsonl`.

| scenario | worst wait after each fault, ms | promise of 2 s | aim |
| --- | --- | --- | --- |
| `crash` | 277, 347, 403, 263, 312, 222, 660, 613, **2,108**, 231 | missed once | 0.5 s: 7 of 10 |
| `rolling` | 245, 306, 272, 855, 243, 309, 267, 315, 384, 390 | met | 0.5 s: 9 of 10 |
| `coordinator` | killed: 184 to 373; paused: 708 to 780 | met | 1 s: met |
| `neighbours` | 1,066, 456, 1,798, 241, 1,191, 417, 860, 250, 348, 646 | met | 1 s: 7 of 10 |
| `silence`, 1 GiB a worker | 1,185, 1,230, 1,060, 1,014, and then **it fell behind for good** | missed | |
| `silence -- --memory 7GiB` | 675 to 1,893, with a median of 1,080 | met | 1 s: 4 of 12 |
| `rollback`, five faults | gaps of 2.6 to 8.4 s | | 20 s: met |

## The milliseconds

The takeover is the small part. After a kill, the new assignment is out 1 to 16 ms after the death is noticed, decisions
are gathered by about 20 ms, and the frontier moves again at 40 to 260 ms. A silent worker first costs the 500 ms that it
takes to notice, and one that is cut off only in part about 900.

The long waits come later. In the run of `crash`, the frontier was moving 52 ms after the ninth kill. The wait of 2.1 s
came about ten seconds after that, when a checkpoint met the copies that give restarted workers their share back. Before it,
kills had come faster than load was spread, and one worker had 11 primaries against a mean of 6.
[background-work.md](background-work.md) says what was done about such moments, and this shows that it is not enough.

## Falling behind

`silence` starts its workers one by one, so each has the default of 1 GiB. The peak was found under `tarn run`, which
gave each nearly 8. After a minute the first run's throughput sank, from 140,000 a second to under 70,000, with all four cores
busy. We take it that state had outgrown the cache: with 7 GiB the same rate held through all twelve faults. But the
machine's other load differed too, so that is not proved.

What followed is a weakness either way. Deep in overload, four sound workers were evicted in four minutes, three for not
answering their peers and one as too slow. Each eviction cost more copies, 18 GB of state was sent in all, and the job was
unprotected for 186 s. An eviction should be harder when every worker is behind, and a backlog should hold up handovers.
Neither is built.

## The checkpoint interval

These ran at commit `ba47ec5`, each once, with eight workers on four cores of a quiet EPYC VM. The search for the peak
there was not finished (128,482 a second did not hold), so the rates were simply chosen. `sweep` had two kills in each run, at 50,000 a second.

![Worst wait against the checkpoint interval](../docs/plots/sweep.svg)

| checkpoint interval | worst wait, with frequent cuts | with the classic settings |
| --- | --- | --- |
| 5 s | 337 ms | 375 ms |
| 30 s | 292 ms | 783 ms |
| 120 s | 244 ms | 3,457 ms |

`long-log --rate 100000`, once, on five cores of a shared 32-core Xeon VM, had 79 million records (13 GB) on disk. It replayed
1.07 million a second, for 12.3 s, and was correct. The largest worker went from 0.9 to 1.6 GB. The five stages that served
the replay kept 99 or 100% of their rate. The last stage serves none, and kept 87%, which is what seven of its eight
producers can give it. An earlier run with 32 million had three stages under 90%, probably for the same reason.

`calm`, at only 40,000 a second, had no false alarm in its ten minutes or in the one at three times that.

## Not yet measured

`sweep` at 300 s, as state grows, and beside the baseline and Flink; `calm` at peak traffic; and what the interval between
cuts trades.
