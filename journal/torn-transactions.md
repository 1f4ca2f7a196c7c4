# Mending a transaction that Kafka has torn

**The problem.** In one run of the audit's part `kafka`, at `da650b3`, one output message among those of 41,220 inputs was never seen.
One Kafka 4.2.0 broker of three and one worker had been killed together, and the broker started again two seconds later. It was the
transaction's coordinator, and the leader of one of its four partitions. The brokers' files said this:

| when | what |
| --- | --- |
| 0 s | The sink's messages and its position are in all four partitions. The broker is killed. The replicated transaction log ends with `Ongoing` |
| 8.4 s | The broker is starting, and does not listen yet. It sends **commit** markers under its old coordinator epoch, and they reach the three partitions that others lead |
| 9.8 s | The new coordinator, which sees `Ongoing`, **aborts** the same transaction in all four. In three that comes too late to matter |

The sink's successor found its position committed, and went on. We take it that the broker had written `PrepareCommit` to its own log
alone, and acted on it before it learned that it had been deposed. That record had been truncated, so this step is inferred. The race
could as well abort the position and commit some messages, which would then come out twice.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| Stop the job at a commit and an abort marker in a row | It leaves the output short, and misses the case in which the position is aborted |
| Finish a predecessor's transaction, and never abort it | The position would have to be written after the messages, a round trip more in every commit. Kafka's own timeout aborts too, and a zombie can ask for its commit between our look and our abort |
| Look in every partition after every failure | Right, but it puts a read of the output into each takeover |
| **Look only if the coordinator changed, and write what is missing** | Kept. It adds no request to a steady commit, and none to a takeover unless Kafka has had a failure too |

**A wrong guess** made mending look costly: that a sink would have to keep its frames for one commit longer. But Kafka confirms a
commit only once it has replicated the decision, so a torn transaction was never confirmed. Its frames are still in the sink's log, or
in its cut's tail. The protocol did not change at all.

## How it works

- **Each transaction holds its intent**: the progress before it, the position after, and for each of its partitions a *floor*, an
  offset from which to look for its messages. Floors come free with the last acknowledgement. For a partition that has been quiet they are
  asked for while the partitions are being added. Timestamps would have needed no floors, but would have rested on the brokers' clocks.
- **Markers name their coordinator's epoch.** If the abort is by the same coordinator as the sink's marker before it, nobody else was in
  charge in between, and it is believed. Otherwise the sink holds an *inquest*, and reads each partition from its floor to the marker.
- **After a tear** the sink opens at the old count, and its writer passes over the frames that a partition already has. The position has
  the *torn* transaction's frontier, so that a rollback makes those frames again exactly. The mending may be torn in turn, so what is
  ahead is part of every intent until the count has passed it.
- **A writer keeps to one coordinator.** The mirror image is a deposed coordinator with an unreplicated *abort*, racing a commit that its
  successor has confirmed. Then the frames would be gone. So a writer whose coordinator moves gives up, and opens again.

`tests/kafka/torn.rs` writes the deposed coordinator's markers itself, to a real broker, in all eight combinations of two outputs and
the position. It passes on 3.9.1 and 4.2.0, and its tests of tears fail if the inquest is taken out. The audit's part `torn` makes real
tears with signals alone. It lost output in three runs of three before this change, and none after it.

A review found three gaps in the first form. A verdict was not written down, so a quiet sink could be stopped later by retention. An output
that had been created again was searched for ever. And a missing right to read showed only once Kafka had failed.

## What it does not cover

- If the output has been deleted when the inquest is held, the job stops. A sink that is only quiet [has recorded that](bugs/kafka-11-position-believed.md), and needs no inquest.
- Before transaction protocol 2, one epoch serves many transactions. A coordinator that comes back from a power cut with the end of its
  log missing could then commit half of a *later* one. Such brokers are [refused](bugs/kafka-10-transactions-on-any-release.md).

## Details of the behaviour

Before 4.0, or without `transaction.version` 2, a transaction coordinator that has lost the end of its log can commit half of a transaction. From 4.3 on, a partition that has no leader when a transaction ends is left out of it (KAFKA-20734).
Either can double or lose output, so `sink=transactional` refuses those releases, even if the brokers are upgraded while the job runs. `trust.transactions=true` lifts the refusal, for example so that you can stop the job and change its sink.
Any release can also commit a transaction in only some partitions if its coordinator is killed at the wrong moment, but Tarn [repairs that](torn-transactions.md).
