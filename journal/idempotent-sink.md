# A Kafka sink without transactions

**The problem.** On 60 workers the median wait was 399 ms, the workers were three quarters idle, and the brokers were 83% busy. A commit
was a transaction: seven replicated writes, five of them in a row, for every sink at every move of the frontier. On six brokers with nothing
else running, 512 sinks had a median wait of 457 ms with transactions, and 12 ms with one plain append each.

Tarn writes only final output, so it never aborts. A transaction gave it just two things: a fence, and a position stored with the messages.

## The fence

| option | outcome |
| --- | --- |
| A new epoch from `InitProducerId`, announced by the first data batch | No fence. The zombie writes between the successor's read and its first batch; a probe doubled over 500,000 of 2.5 million messages so |
| One producer id for ever, with each message's number as its sequence | Passed the probe's faults. But a zombie's *next* messages are accepted, which is wrong after a rollback |
| **The markers of an empty transaction, read back from each partition** | Chosen. The broker answers a zombie with `INVALID_PRODUCER_EPOCH` |

Reading the marker back also shows that everything before it is replicated, and catches the marker that Kafka 4.3 and 4.4 can drop.

## The position

It is a header on each batch's last message, so the successor must search the output for it. That raises two questions: which partitions
to fence and search, and how far back.

| option | why not |
| --- | --- |
| Fence every partition that the sink *could* write | A format may choose any key, so that is all of them. 512 sinks and 512 partitions make 262,000 markers for a rollback, twice over |
| Keep each partition's floor in cuts and checkpoints | The leader fences a rollback's sinks before anyone has loaded a checkpoint. And quiet partitions need their floors refreshed for ever |
| **A bookmark in a compacted topic, which lists the partitions in use** | Chosen |

A partition is listed before it is written, and the bookmark is written under the same producer epoch as the output. So fencing the bookmark
stops a zombie from reaching any partition that the successor does not know of. An aligned sink fences two partitions. A partition that has been quiet for
a minute leaves the list, and a stopping sink empties it, so an idle or stopped job depends on no retention. The bookmark costs one append a second
for each busy sink, off the records' way; only a partition's first message waits for it.

The header's value was five varints at first. Past the first 127 frames those are not UTF-8, and in an earlier trial 252 and 269 of 400 lines from `kcat -J` were not JSON. It is now the same numbers in decimal, with dots between, which takes about
twice the bytes, once in each batch. Base64 would be shorter, but nobody could read it. The old form is still read, and needs no tag: five varints hold exactly five bytes below 128, and the text has at least nine.

## Partitions advance alone

With one commit at a time, one frozen broker would hold up every partition of a sink. So the protocol now lets a store confirm fewer frames than it was
given. The price is that an open cannot tell the exact count, only a range. The cut supplies the lower end, the writer skips what each partition has, and the
check for a store that has lost output uses the upper end. That check is weaker: a loss in one partition is noticed by its sequence numbers or its
floor, and not by the count.

## The one assumption

A partition forgets a producer after a day, and the fence with it. With expiries of 4 and 8 s the probe doubled up to 1,983 messages, with no error. A lease
of a quarter of the expiry leaves only the moment between reading the clock and writing. That too can be closed: the batch's timestamp comes from the same
reading, and `message.timestamp.before.max.ms` makes the broker refuse it. A test holds a batch in a frozen broker's socket for longer than the expiry, and it is
refused. Tarn sets that on topics that it creates. [Tripwires](tripwires.md) cover partitions that are emptied, moved or created again.

## Wrong guesses

- That a zombie would stay quiet until its lease ended. It finds out within a second, when its next bookmark is refused. The test of the lease needs one that has never written.
- That the two kinds of sink could take over from each other in a running job. A transactional open fences no bookmark, so the kind is part of the job's plan, and changes only at a stop.
- That the brokers' CPU was mostly Tarn's transactions. Without them, and with [fewer requests](fewer-requests.md), it fell by 12%.

## On separate machines

At [tenth scale](../bench/results/scaling.md#kafka-at-tenth-scale), in turn on the same VMs, the median wait fell from 266 and 268 ms to 156, and the p99 from 819 and 432 ms to 223.
The sink was measured only together with the other changes of that time. `35d65e0` did far better there than the 399 ms above, which came from other VMs.
[On one machine](../bench/results/scaling.md#on-one-machine), with 512 sinks and one broker, the p99 fell from 5 s or more to between 524 and 782 ms.
At `1d50ed8` the fault suite's 58 cases other than the soak passed with each sink; the logs are in `bench/results`.

## An idle writer that had failed

[The audit](audit-of-the-sink.md) stopped the input, and then Kafka for 45 s. The writer failed while it was renewing its bookmark, and nobody heard, since the sink had nothing to commit. So the
bookmark went on listing partitions until retention emptied them, and the next input failed the job. A sink now watches its writer between commits too, and opens again at once. `bench/audit/run
idle-after-outage` failed before that, and passes now.
