# Which rule of finality is the default

## The problem

The target was met only under [local finality](local-finality.md): on 200 machines it halved the median wait, and one silent machine delayed 7 to 25% of payments instead of all. Yet no job had it unless its operator knew to ask.
One rule for all would be simplest, and would halve the fault suite. But a worker with few links wrote the ledger in every round, and four workers on six crowded brokers showed the price:

| at 519d9e4a, two runs each | global | local |
| --- | --- | --- |
| A worker's writes to the ledger, each second | 107, 106 | 299, 216 |
| Median wait, ms | 38, 49 | 53, 90 |

The bar for one rule was that small jobs keep within 15 ms of global's median, also on saturated cores.

## Pacing the ledger

A worker now has one write in flight. While that is late it adds one for each tick interval, up to four. So a quick store gets a write as soon as it has confirmed the last, and a slow one gets no more than under global finality.
With strictly one in flight, the steps behind a slow write would wait for two writes in a row. A worker that steps in phase already writes only once in a period.

## Figures

[`bench/finality`](../bench/finality) ran Kestrel on a quiet EPYC machine of 32 cores, three times each at b15a414b, which lacks only the pacing, and at 80359342. Each run lasted 15 s, and every verdict was right.

| median wait, ms | global, six runs | local | local, paced |
| --- | --- | --- | --- |
| 8 workers and three brokers on 16 cores, 40,000 a second | 37 to 39 | 31, 35, 34 | 36, 35, 36 |
| 4 workers and six brokers on 6 cores, 20,000 a second | 37, 42, 35, **92**, 38, 37 | 108, 129, 121 | **49**, 114, 113 |
| 4 workers on the embedded log | 23 to 24 | 19, 20, 20 | 18, 20, 20 |
| `serve` | 21 to 22 | 19, 20, 20 | 20, 20, 20 |

| a worker's writes to the ledger, each second | global | local | local, paced |
| --- | --- | --- | --- |
| On 16 cores | 103 to 113 | 397, 394, 395 | 294, 307, 297 |
| On 6 cores | 197 to 229 | 345, 319, 336 | **404**, 199, 200 |

With cores to spare, local finality is 1 to 6 ms quicker. The pacing by itself saves a quarter of its writes there, and costs about 2 ms. That misses the aim of 1.5 times global's writes, since a quick broker confirms each at once.

**The row of six cores is doubtful.** In each pair of runs exactly one was slow, and once it was global's. The brokers had run for under half a minute, so the slow one may simply have been the first, and the order was not kept.
Eight runs in a row on four cores of a crowded machine, with three brokers, show such a warm-up: global 510, local 2,720, global 168, local 146, local 161, global 125, global 109, local 146. Even the last five have local about 35 ms behind.
So nothing shows that small jobs meet the bar on saturated cores, and most runs say that they miss it. To settle it, warm the brokers for 90 s.

## The choice

Local finality for every job is in 4feb67a7. It lost by those figures.

The default goes by parallelism: local from 64 on. It is the one measure of a job's size that changes only at a stopping point, [as the rule must](local-finality.md#why-it-was-off). The runs on separate machines had 60, where the rules tied, and 512.

A job that an earlier release saved goes on only from a stop, and then reshapes, so no ledger is read by another rule than it was written by. The same holds for a rescale across 64.

## Seeds

**The million has not been run.** 77,000 new seeds passed under local finality with the pacing and the final rules for lost packets, and none failed. Over a quarter made calls that write (rule 14). Others had event time, an operator, zones or drills.
Before those, 90,000 passed with an earlier rule for lost packets, which failed 2,406 of 10,000 drills by evicting too soon or by meeting the new rest. None had wrong output.
