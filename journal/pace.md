# How often to tick

**The problem.** Each tick costs every worker a write to the ledger, and every sink a commit. The interval was fixed, at 10 to 30 ms
by the number of workers, whatever the brokers could serve. At tenth scale they were 83% busy, mostly with those small requests, and
the median wait was 399 ms. Also, from 40 workers on, the leader counted reports and told the frontier only when it issued a tick.

## What was tried

These figures are the simulator's, not a cluster's. It has one broker that serves requests one at a time, each for a fixed cost, and
every sink has output at every tick. The job is a source and a sink, and `tick-interval` is 25 ms. Each cell is one run of 5 s, after
5 s to settle: **the interval in ms; requests a second; the median and p99 in ms from a sink's step until its commit.**

| | before | frontier told at once | that, and an interval of ½ the time to finality | ¾ of it | **all of it** |
| --- | --- | --- | --- | --- | --- |
| 60 workers and sinks, round trips of 2 ms, writes of up to 20 ms | 25; 4,341; 72, 91 | 25; 4,693; 51, 69 | 25; 4,693; 51, 69 | 25; 4,693; 51, 69 | 27; 4,396; 52, 71 |
| The same, and the broker serves 6,700 a second | 25; 4,693; 81, 102 | 25; 4,700; 60, 78 | 25; 4,700; 60, 78 | 25; 4,698; 60, 79 | 35; 3,368; 70, 97 |
| The same, 4,000 a second | 25; 4,000; 142, 174 | 25; 3,998; 128, 165 | 27; 3,990; 120, 154 | 30; 3,943; 80, 105 | 43; 2,725; 87, 123 |
| Writes of up to 50 ms, and no queue | 25; 4,373; 119, 160 | 25; 4,487; 102, 142 | 26; 4,291; 101, 141 | 39; 3,030; 101, 136 | 50; 2,331; 106, 145 |
| 64 workers and 512 sinks on loopback, 25,000 a second | 25; 12,786; 62, 94 | 25; 22,328; 48, 69 | 25; 22,328; 48, 69 | 25; 22,328; 48, 69 | 25; 22,268; 49, 69 |
| The same, 12,500 a second | 25; 12,500; 166, 198 | 25; 12,499; 148, 183 | 27; 12,509; 144, 177 | 40; 12,500; 145, 184 | 48; 11,848; 95, 135 |
| The same, 6,700 a second | 25; 6,666; 349, 419 | 25; 6,666; 334, 398 | 48; 6,666; 268, 330 | 62; 6,665; 264, 327 | 62; 6,668; 264, 327 |

Eight workers with a quick store kept their 10 ms, and their waits, in every column.

## The choice

**The interval follows the whole time to finality**, from `tick-interval` up to an eighth of `silence`. A sink has one commit in flight,
so a broker's queue does not grow without end: at saturation, a tick becomes final in about the time that one tick's requests take to serve.
An interval of less than that leaves the broker saturated, and the input and the readers share that broker. The price is up to 10 ms where
the broker is busy but keeping up.

- **One tick is timed at a time, and the median of nine counts.** So a stall is one timing however long it lasts. A change of epoch is none.
- **Each timing moves the interval 1/32 of the way.** Moving all the way, at ¾, it swung between 27 and 38 ms in the third row, against 29 and 31.
- **A time within three `tick-interval`s stretches nothing.** It is mostly round trips and replication, which fewer ticks would not shorten. The bound was 20 ms
  at first, as in the table above, which has not been made again.
- **The frontier is told as soon as it moves**, to the heads of the rows. The leader keeps its place in the list of workers that it is waiting
  for, so a report costs it one look and not 600. A busy worker in a tree now hears from its head twice a tick.
- The leader looks for failures and complete cuts at least every two `tick-interval`s, whatever the pace. A rollback starts again from the
  least interval, since a replay that is ahead of its consumers takes a step a tick.

Cuts begin at ticks, so one may come an interval late. Watermarks travel with ticks, and slow down with them.

## Wrong guesses

Half the time to finality was the first plan. It left the broker saturated in every case where it had been.

The simulator's broker pays by the request, and real ones at [tenth scale](../bench/results/scaling.md#kafka-at-tenth-scale) hardly did. With the bound at 20 ms, a finality of 54 ms
stretched the tick to 48 ms. Holding it at 25 ms raised the ledger's writes from 1,584 a second to 2,391, and a broker used 1.24 cores against 1.29 (`s200` and `both`). The median waits were
185 and 180 ms. So stretching bought nothing from brokers that were keeping up, and is now kept for those that are not. A shorter tick bought nothing either: at 15 ms the median was 155 ms, against 156.
