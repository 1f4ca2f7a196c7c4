# The tick of a very large job

**The problem.** Under local finality the tick interval is also the period in which workers step, and the default must be what works at the target. It was 30 ms there. A write to the ledger [took 27 ms](where-the-time-goes.md), so most frames missed their period.

## The choice

**The default now rises to 40 ms at 500 workers.** It is still 25 ms from 50 to 312 workers. Nothing has been timed at that size with either value since [frames go on when they are released](released-frames.md).

These shuffles are computed, for a log-normal write with a σ of 0.5, and 5 ms for the step and a hop. A frame must reach its relay within five sixths of a period.

| a write's mean, ms | a period of 25 ms | 30 | 40 | 50 |
| --- | --- | --- | --- | --- |
| 12 | 30 | 33 | 41 | 50 |
| 20 | 41 | 43 | 47 | 54 |
| 27 | 49 | 51 | 55 | 60 |
| 35 | 57 | 60 | 65 | 69 |

So at equal writes, 40 ms costs a few milliseconds more for each shuffle, which [the rig](released-frames.md#measured) could not tell apart. But the writes will not be equal.
A longer period makes a quarter fewer requests of brokers whose work goes by requests, and a fifth fewer packets on machines that spent most of their time on those. It also has a shorter tail in periods, and leaves more room for a host that takes time away.
At tenth scale a write takes 12 ms, and the shorter period wins.

## Sources that are not beside their partners

At 600 workers and parallelism 512, about a sixth of the sources are [apart from the tasks that they feed](partners.md), and their payments make a fourth shuffle. That adds about 50 ms to those, and so about 8 ms to the mean (computed).
Joining them would leave 88 workers with four tasks where others have six. The balancer and the simulator's check both allow a difference of only one, so that was not changed. A parallelism that equals the number of workers joins every pair.

## Why a shuffle misses its period on VMs

In a later calm run at tenth scale, a write took 11 ms of the 21 that it has, and yet 44% of shuffles took two periods or more. The mean was 41 ms, so three shuffles cost 48 ms more than they need, and the median missed its goal by 30.
Four sources of 64 were apart from their partners, which explains a seventh of those. Even the best source missed 23%. A round trip between those VMs took 2.6 ms by the median, but 5 at the third quartile and 11 at the ninth decile, and a relay's hop has 4 ms.

So the hops' spread is the likely cause, and not the ledger. A relay could write as soon as its whole row has been heard, and a consumer could step again for frames that just missed. Neither was built: the first needs a word from every peer in every period, and the second adds a write to the ledger.
