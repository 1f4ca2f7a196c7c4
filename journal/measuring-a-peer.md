# Measuring a peak, and a peer

**The problem.** The first search for the peak rate doubled the rate and then bisected it, with a fresh engine and a full
check for each trial. That is seven or more short runs before the first long one. And it judged by waits, which says
nothing about an engine that commits only at checkpoints.

**Saturation gives a bound in one run.** The load follows the engine, and keeps about four seconds of work waiting. A
fixed overload was turned down without a trial: it needs a guess of the answer, and all the excess must be drained, stored
and checked. The report's `least_backlog` shows whether the engine ever ran dry, which would mean that the clients' limit
had been found instead.

The bound is not the peak. In a rehearsal on one crowded core of a shared 32-core Xeon VM, saturation gave 68,762 a
second, and the fifth step down, 47,835, was the first to hold. So the long trials stay. One is given up as soon as more
than a hundredth of all its payments have waited a second, since its p99 is then lost.

**Flink's work is counted when it is written.** With 30 s checkpoints, a minute holds one, two or three commits, and a rate
read from committed verdicts would be luck. The end offsets of the output topic, uncommitted messages included, move
all the time. Waits are still those of committed verdicts.

**A wrong guess: that a fault excuses late timers only from the moment it strikes.** Flink's first run with kills broke
rule 9 nineteen times, with timers about 4 s late. Those that the checker showed had been set just before the last
checkpoint, and were due before the kill. The restart brought them back, and replayed payments overtook them. That is what
going back to a checkpoint means, and no fault of the job's. So for Flink alone the excuse now starts two checkpoint
intervals earlier.

**A zombie needs help.** Pausing a worker on the embedded log never got a commit refused. Now cuts in the network hold its
commits and ledger writes in its sockets until its successors are at work, and keep the coordinators from it when it
wakes. In the first run, two such zombies had 2 commits and 691 messages refused, and the rollback that followed passed
over their steps in the logs of 4 tasks.
