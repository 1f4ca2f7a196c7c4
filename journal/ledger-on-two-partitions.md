# A ledger on two partitions

**The problem.** The frontier waits for every task's steps to be in the ledger, and a write with `acks=all` waits for every
replica that is in sync. Every broker has replicas of the ledger, so one frozen broker stopped all output until Kafka dropped it:
for 6 s, on six brokers at 35d65e0.

**The design.** With brokers enough for two replica sets, the ledger is created with an explicit assignment, in which each task has
two partitions that share no broker. Either one's answer confirms a write. The ledger always took entries in any order and any number
of times, so the protocol is unchanged: a rollback reads both partitions, and marks and trims cover all. The topic's pin records
that it is paired, so a later reassignment cannot make writers and readers disagree.

Each step goes to each side once at most. A write that has lost runs on, in one of eight slots that belong to its side. A frozen
side therefore fills up and is sent nothing more.

Two ways were built.

| way | the second partition is written | requests for each write |
| --- | --- | --- |
| `both` | Always | 1.88 |
| `hedged` | When the first has taken its smoothed latency plus four deviations, from 5 to 500 ms. The side that answers is then preferred | 1.15 |

Those are from 8 s of `totals` on four workers and six brokers, all on one overloaded machine, so its times mean nothing. In both runs one
broker was then frozen for 15 s and another killed. No worker was evicted, ledger writes went on, and the output was right.
The test in `tests/kafka/pairs.rs` forbids Kafka to drop a broker at all, and every append is still confirmed.

**The choice: both, always.** At [tenth scale](../bench/results/scaling.md#kafka-at-tenth-scale), each cell from one run:

| | `both` | `hedged` |
| --- | --- | --- |
| median and p99 wait, ms | 156, 223 | 162, 232 |
| the same, while followers stalled once a second | 180, 453 | 208, 438 |
| requests to the ledger each second | 4,782 | 2,460 |
| a broker's cores | 1.34 | 1.35 |
| a broker is frozen for 20 s: the worst wait with no replica on it | 1.43 s | 1.95 s |
| a broker is killed: the same | 1.82 s | not run |
| sound workers evicted after the freeze, and after the kill | 1, 2 | 0 |

Hedging halved the ledger's requests and saved the brokers no CPU, its waits were about the same or longer, and it needed an estimate of latency and a preferred side. It has been
removed; `1d50ed8` has it. Writing both costs twice the ledger's bytes. The evictions, and the longest of those waits, came after Kafka's failover, while the backlog was
drained. So few runs cannot say whether the way of writing had a part in them.

**Not built: one request after a takeover.** A worker that has taken over a task writes to that task's pair as well as its own, which is
up to one more request for each pair of replica sets. Writing everything to the worker's own pair would avoid that. But a rollback must then
either read the whole ledger on every worker, or follow a record of where each task has been, which must outlive every trim.

**What else a frozen broker held up.** Questions that any broker can answer go to each in turn, so a frozen one cost 100 ms whenever its
turn came. One that has let its turn pass is now asked last until it is heard again.

**Kafka's own failover.** On four brokers, one that was no controller was frozen three times and killed once. It left the metadata after 8.7 to 9.9 s
by default, and after 2.8 to 3.6 s with a session of 3 s and a heartbeat every 500 ms. With those settings on the overloaded six, a frozen
broker was once not seen to leave within 14 s. Why is not known; the probe's own requests may have timed out.
