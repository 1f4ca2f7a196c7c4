# Kafka 4.4 broke a transaction apart

**The problem.** The first rehearsal of a power loss killed every process at once, a lone Kafka 4.4.0 broker included, at
10,000 payments a second. After the rollback the checker found 31 verdicts twice, among 550,280.

**The wrong guess** was Tarn's rollback. The broker's files said otherwise. The transaction log went from `PrepareCommit`
to `CompleteCommit` while the broker was still starting, but the output partition had no marker after that
transaction's batch. The successor found no committed position, and wrote the 31 again. Its own commit marker then
covered both batches.

**The cause** is KAFKA-20734. A coordinator takes a partition that has no leader for one that has been deleted, and
skips its marker. So it is not only lone brokers: any partition may be without a leader once all its replicas have
restarted. A test now aborts a transaction while its partition's broker is stopped, and then commits another.

| Kafka | what a `read_committed` consumer sees |
| --- | --- |
| 3.9.1, 4.2.0 | the committed message |
| 4.3.0, 4.4.0 | the aborted message too |

**The options.**

| option | verdict |
| --- | --- |
| Find open transactions when a sink opens, and end them | Not built. It needs the lost outcome, which initialising erases. Nor does it help when a commit's marker is lost and the next transaction aborts: then both vanish before anyone opens |
| Refuse such brokers | Not built. A broker tells its features but not its release, so a fixed one would be refused too |
| Stop when the sink's own last position has no marker | Built. It costs nothing, and covers what the rehearsal met. It misses a marker that is lost only in an output partition |
| Test on 4.2.0, and say which releases to avoid | Done |

# Kafka 4.2.0 did too (open)

**The problem.** In one run of the audit's part `kafka`, at `da650b3`, one output message of a run with 41,220 inputs was never seen,
though what was made from it further on was. The fault was `crash_broker_and_worker`: one broker of three and one worker are killed
together, and the broker is started again two seconds later. Every earlier run of that part had passed it.

**What the brokers' files say.** The killed broker was the transaction's coordinator, and the leader of one of its four partitions.

| when | what |
| --- | --- |
| 0 s | The sink's messages and its position are in all four partitions. The broker is killed. The replicated transaction log ends with `Ongoing` |
| 8.4 s | The broker is starting, and does not listen yet. It sends **commit** markers under its old coordinator epoch, and they reach the three partitions that others lead |
| 9.8 s | The new coordinator, which sees `Ongoing`, **aborts** the same transaction in all four. In three that comes too late to matter |

So the position was committed, and the messages in one partition were not. The sink's successor trusted the position, and went on. We take
it that the broker had written `PrepareCommit` to its own log alone, and acted on it at start-up before it learned that it had been deposed.
That record has since been truncated, so this step is inferred. It needs a kill within the few milliseconds of one replication.

**Nothing is built yet.** The position's partition then has a commit and an abort marker of the same producer and epoch, one after the other.

| option | what it would take |
| --- | --- |
| Stop the job at those two markers | Little, but the output stays short, and the abort may land only after the sink has opened |
| Write the lost part again | The position would have to say which partitions its transaction had, and the sink keep those frames for one commit longer |
| Finish a predecessor's transaction, and never abort it | A way to know that all of its messages had been written |
