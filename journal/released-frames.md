# Frames that go on when they are released

**The problem.** [At 600 workers](where-the-time-goes.md) a shuffle was meant to take one period of 30 ms, and took about three. A write to the ledger took 27 ms, so two would have been fair.

## A rig for one machine

On loopback a hop and a write take no time, so no test had shown it. The rig routes all of 127.0.0.0/8 through a TUN device, whose reader gives each packet back after a delay: 1 ms and a random 1 ms for a hop,
and a log-normal time with a σ of 0.5 for a request that writes the ledger. The benchmark's own Kafka clients are not delayed. A shuffle's time is `t_merchant` less `t_in`, of payments that made no lookup.

With 20 workers on four cores it showed the same trouble: a ledger write of 28 to 30 ms, and shuffles of 61 to 70 ms by the mean, over a quarter of which took three periods or more.

```sh
tarn-bench steady --kafka BROKER --workers 20 --rate 3000 --wide -- --relays always --report-tree always --finality local --tick-interval 30ms
```

## The causes

| cause | now |
| --- | --- |
| Released frames were written once *no* frame was held. After the next steps some always are, so a write that took 31 ms was passed on at 51, just before the relays wrote | Frames are written when they are released. They wait only for others that lack nothing but a standby's answer |
| If the last write was still under way, the next waited for a whole tick interval since it, which steps in phase miss by a hair half the time | The write that is nearest to that time is made |
| With two standbys, a partner's steps were sent to them only once its source's were in the ledger too, so their round trip came after the write | They are sent once the source's are on every standby, as under global finality. Frames and commits still wait for the ledger |
| A crowded worker's pause between rounds could outlast the time of its relaying | In phase, no pause does. Under local finality a worker instead looks at its sockets only six times in a period |
| A row's links were written at a deadline, on release, and at both of the relays' times, and a column's at both | A row's are written on release, and acknowledgements go along. A column's are written once, a sixth of a period before the steps |

The third is the only change to a rule. It has a scenario, and 3,000 new seeds passed under local finality.

## Measured

These are that job before and after all five changes, by turns, with every verdict right. The changes were **not timed one by one,** since equal runs on this busy machine differ by more than the smaller ones could gain.
The write's time is what the workers measured, and it grows with the machine's load, so compare rows that have about the same. The first two pairs of the first row, and the first of the second, are of a draft that gave a hop a fifth of a period.

| | a write, ms | a shuffle's mean, ms: before; after | median wait, ms: before; after |
| --- | --- | --- | --- |
| A period of 30 ms | 27 to 33 | 70, 61, 81, 79, 70; **61, 52, 62, 64, 60** | 320, 268, 365, 356, 301; **291, 230, 297, 299, 283** |
| The same with two standbys | 22 to 35 | 88, 102; **52, 85** | 338, 422; **237, 385** |
| A period of 25 ms and a quick store | 12 to 17 | 35, 48, 39; 31, 40, 43 | 166, 218, 179; 149, 209, 218 |
| Two earlier pairs of those, of which the first had the draft | 12 to 26 | 29, 58; 31, 59 | 133, 283; 148, 328 |
| After only, with a period of 40 ms | 26, 30 | 53, 61 | 242, 295 |

So with a slow write a shuffle takes a sixth less and the median 6 to 19% less, and with a quick one nothing can be told apart. **Packets did not fall by much:** writes to links changed by −15 to +9%. These workers have only seven neighbours, and over half of their writes are to standbys.
With 48 neighbours it should be more, but that was not measured. The event loop took from 7% less CPU to 18% more on the crowded cores, where it now keeps its times.
Under global finality, four pairs had medians of 239, 196, 218 and 240 ms before, and 254, 315, 201 and 203 after. They followed the write's time, which was 23 ms in the slowest run and 16 to 19 in the rest. Three pairs without relays were 2 to 9% slower, each with a slower write too.

**A period of 40 ms waited no longer than one of 30** at this store's speed, with a fifth fewer packets and a quarter fewer requests. That is the first thing to try at the target, by `--tick-interval 40ms`. It is not the default, since real brokers have not been asked.

Three pauses had worst waits of 0.74 to 1.10 s, against 0.75 to 1.00 before. Twelve kills in three runs had 0.62 to 1.24 s with a median of 1.00, against 0.54 to 1.28 with a median of 0.79. The runs' own medians were 257 to 367 ms against 245 to 303, while other work came and went. In the one pair that had equal medians, the kills' means were 0.70 s against 0.72. So it is not shown that kills cost no more, and that needs a quiet machine.

## The waits after a kill

They were timed again, with these changes taken out of a later build and put back, by turns. The rig had a period of 25 ms and a write of about 12, and every verdict was right.

| on four cores of a busy machine | kills of each | calm median, ms: before; after | the kills' mean worst wait, ms: before; after |
| --- | --- | --- | --- |
| Nine workers, which leave cores idle | 18 | 134; 126 | 360; **338** |
| Twenty, which saturate them | 12 | 195; 217 | 550; **644** |
| The same, while the machine was busier still | 12 | 300; 298 | 799; **905** |

**So kills cost no more while there are cores to spare, and about 0.1 s more when there are none.** Single kills there differ by 0.2 s, so each row alone shows little, but both agree with the first series.

The likely cause is that any frame which is released makes all of a row's links due, and a takeover's frames do too. That passes by the limit on a takeover's writes, and a saturated machine pays for the packets.
Leaving those frames out (`0eb5cdd1`) gave a mean of 609 ms against 681, in 24 kills each. That is the right size, but only 1.3 standard errors, so it has not been merged.

## Options that were turned down

These times are computed, for a ledger write of 27 ms and 10 ms of steps and hops.

| option | a shuffle, ms | why not |
| --- | --- | --- |
| **One phase for all** | 52 | Chosen. With a write of 12 ms it takes 33 |
| No phase: step when the last write is confirmed, and relay twice in a period | 59 | It spreads a host's load, but takes 41 with the quick write, and relays write twice as much |
| Each row in a phase of its own | 52 | It saves the relay's wait only if a row's writes take equally long |
| Steps and relaying twice in a period | 45 | Twice the ledger's requests and the packets |
| A third dimension of the grid, for a host's own workers | | Half the packets that leave a host, for a third handling of each frame |

## Wrong guesses

- **That TCP's own acknowledgements were half of the packets.** On links they were 15 to 25%, since most ride on the other direction's write. The risk service's answers come one by one, and every other one costs an acknowledgement.
- **That acknowledgements could always wait two periods for frames.** A ping is a worker's own message too, and it and its answer have only two periods in all. Pings now go at the relays' time.
- **That a second pause would be free.** Ignoring sockets for a part of the period first added a sleep to every round, and the event loop woke half as often again.

## What stands in the way

A shuffle takes two periods whenever its step, its write and a hop take more than five sixths of one. So with a write of 27 ms, three shuffles take about 160 ms, and the median stays near 300.
A median of 250 needs a write of under 20 ms, and so brokers with more room. A longer period gives them some, and cost little here.
