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

## The choice

By parallelism: local from 64 on. It is the one measure of a job's size that changes only at a stopping point, [as the rule must](local-finality.md#why-it-was-off). The runs on separate machines had 60, where the rules tied, and 512.

A job that an earlier release saved goes on only from a stop, and then reshapes, so no ledger is read by another rule than it was written by. The same holds for a rescale across 64.
