# Five ways to notice that a worker has failed

A false alarm is safe, but costs a standby and a copy of state. A missed one stalls all output, because the frontier waits
for every task. No one signal covers every failure.

| failure | signal | after |
| --- | --- | --- |
| The process died | Its connection to the leader is reset | a millisecond or two |
| Paused, cut off, or without power | No heartbeat | one silence, 500 ms |
| Heard by the leader, but cut off from a peer | A probe, and then pings, go unanswered at both ends | about 700 ms |
| Heard by the leader, but stuck | The same, at one end | about 950 ms |
| Answering, but starved of CPU or disk | It loses 70% of its time, while two thirds of the workers lose under 30% | about 750 ms |
| Answering, but cut off from Kafka | A broker does not answer it, and answers the other hosts | about 950 ms |

## Choices

**Heartbeats have their own thread**, so a long step accuses nobody. The price is that a heartbeat proves little, which is
why the last four rows exist.

**Two complaints are believed sooner than one.** Workers that complain of each other are both running their rounds, so
only the link can be at fault. One that makes no complaint may be in a long round, and is given half a silence more.

**Slowness is judged by lost time, not by backlog.** A worker with a hot key has a backlog too, and its standby would have
the same one. Time in which the loop had work and was not running is something that a standby can cure. It is compared with
the other workers', since when all are short of time the cause is the load. That was not enough with eight workers on two
cores. In the backlog of a cold start, one was evicted as far too slow, which failed a `calm`. A loop that always has work
loses three quarters of its time there, while the others sleep and seem sound. So a worker that gets 15% of a core or more,
and about what the others use, is not slow.

**Reach is judged broker by broker.** Each worker tells the leader which brokers answer it, and greets those that it has no
other dealings with. One that alone lacks a broker has failed, like a silent one, and is given no roles until it hears that
broker again. If more hosts lack it than are tolerated, the broker is away, and nobody is blamed until ten seconds after
its return. That excuse used to cover a worker that had found the broker again and then lost it, which once cost the audit a wait of 5 s. In `cut-from-kafka`, on five cores of a shared 32-core Xeon VM at 5,000 payments a second, ten takeovers cost
worst waits of 1,142 to 1,391 ms, and up to 1,604 beside two other cases. The leader then waited a whole silence for others to
lack the broker too. With half of one, on six cores, they were 887 to 1,118 ms, and once 1,395.

At first every worker greeted every idle broker four times a second. By arithmetic, 600 workers and 56 brokers would have made 130,000
greetings a second, several times the writes to the ledger. From 16 workers on they now take turns, so that a broker gets about 64 a second
from those that do not use it. A broker that a worker is waiting for is still judged within a silence. One that it
only greets is never held against it: hosts that lost it together would find out one by one, and be evicted one by one.

**A silent host is one failure.** On separate machines, the four workers of a host that was cut off were replaced in four epochs, over 100 ms,
because their last heartbeats had come at different moments. Now, when one has been silent for a silence, those on its host that have been
for half of one go with it. The simulator shows the single epoch; the gain in the wait has not been measured apart.

**Workers elect the leader.** A spare bids when most of the workers that it hears say that they hear no leader. Had it
judged by its own link to the leader, a partition between the two would have them depose each other for ever.

**A rollback waits four silences**, since a silent worker that returns within two seconds is far cheaper.

## What went wrong

At parallelism 512 on 16 workers the lead changed hands 54 times in a run with no fault. Each worker had 192 primaries, a
round could outlast a silence, and the worker then judged the leader's silence at the round's *end*, with the leader's
ticks unread in its inbox. It now judges at the start, and steps shrink as a worker's tasks grow in number.

Reach was first judged by ledger writes: a worker was evicted if its writes waited while most others' succeeded. That
missed a worker with nothing to write, such as a source that can read nothing, or one whose stall left the others idle. It
let the evicted worker back in while it was still cut off. And three times it evicted a sound worker, because a write also
waits for a busy broker or a dead replica. Two patches to the timing did not cure that, so the rule is gone.

The simulator found several more, all in choosing which end of a broken link to evict: see [simulator.md](simulator.md).

Deep in overload, with state that had outgrown memory, four sound workers were evicted in four minutes for late answers. Each
eviction cost more copies and made the overload worse. Workers now say whether input is piling up, and once it has for five
seconds, an eviction for lateness or slowness waits four seconds longer. Five seconds is more than any single failure takes
to be answered, so the backlog that a real failure makes does not delay its own cure. Death and silence are answered as ever.
