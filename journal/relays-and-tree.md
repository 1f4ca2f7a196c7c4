# Relays, the tree, and what 64 machines found

[bench/results/scaling.md](../bench/results/scaling.md) describes the machines. Each figure is from one run.

## Are relays and the tree worth having?

192 workers on the same 64 machines, at 800,000 payments a second for 15 s:

| | median and p99 wait, ms | a worker's packets a second | its cores | the leader's cores | how busy its machine was |
| --- | --- | --- | --- | --- | --- |
| both | 422, 635 | 4,471 | 0.177 | 0.17 | 41% |
| no relays | 766, 1,163 | 8,508 | 0.164 | 0.12 | 31% |
| no tree | 459, 762 | 4,547 | 0.179 | 0.30 | 65% |

Relays halve the packets and nearly halve the wait, though most frames travel twice. They cost a worker 8% more CPU and
22% more bytes. The tree halves the leader's work, and its extra hops did not show in the wait. Only the first row's step
had a checkpoint in it.

So `auto` must be on well below 192 workers. It stays at 40 for both. 48 workers ran well with both on, but were not run
without, so the point at which they begin to pay is not known.

## The load generator was the first limit

A client machine used 3.6 cores to send 17,000 payments a second. librdkafka makes a request for each partition, and its
threads spin once a batch has lingered while the partition's last is unanswered. A linger of 50 ms instead of 20 left 2.2
cores in use, at 67,000 a second. The fleet now sends one request to each broker, with a writer of its own. That used 0.3
of a core at 33,000 a second, and 0.9 at 100,000, checking included.

## More brokers, with fewer cores

Four brokers of eight cores left most cores idle, while round trips to them took 10 to 20 ms and frames waited 400 ms on
average between a sink and its commit. One had 20 to 50% of its time stolen. That run passed about 300,000 a second, and the
same cores as eight machines passed 640,000. But the clients were full in the first and replaced in the second, so the two
gains cannot be told apart.

## At parallelism 512, credit ran out on one channel

At 800,000 a second the worst wait rose steadily, and at 1,200,000 it reached 16 s, though no task was pushed back.
That run was ended before its check. The status showed sources taking 1,204,000 a second and the next vertex 1,181,000. Source 432
took 3,767 and its consumer 2,310.

Kafka parts payments by card, and so does the first `key_by`. So all of source N's records take the one channel to task N,
which had an even share of the credit, 16 KiB for each round trip.

| option | verdict |
| --- | --- |
| More credit for every channel | Not built. A stalled task could then be sent 512 times as much |
| Credit that follows each channel's use | Not built. It is the general answer, but needs a new field in every acknowledgement |
| A quarter of the task's budget for the channel between tasks of one index | Built. The worst wait at 1,200,000 was then 1.7 s, and steady |

It does not help an input with fewer partitions than tasks, whose records crowd into a few channels of other indexes.

## The ledger's partitions

Their number was a power of two, so a worker's tasks wrote to two partitions at 48 and 192 workers, and would write to five
or six at 600. It is now a divisor of the number of workers, if one is near. This came from reading the code. The runs on 64
machines had it and those on 16 did not, and its gain was not measured.

## Left open

- At parallelism 512 the median wait was 746 ms, against 449 at 192 and the same rate. There were 21 sinks for each broker
  instead of 8, but that is a guess at the cause.
- When a machine rejoins, payments are delayed again: by 2.2 s after the cut-off on 64 machines, as much as by the
  fault itself.
