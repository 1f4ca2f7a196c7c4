# A Kafka client of our own

**The problem.** A commit is in every payment's wait, opening a sink is in every takeover, and the whole engine is to
spend 4 µs of CPU on a payment. Trials of librdkafka before the project began gave 0.7 to 0.8 µs for each message in and
again for each message out, half a second or more to take over an open transaction, and 30 commits a second at most on
three brokers, the last two from waits that no setting changes. It also wants threads for each producer, and there may
be 1,536 sinks.

**The choice.** `kafka-protocol` for requests and responses, with our own record batches, routing and retries. The price
is that we own its bugs, and that it has no Kerberos. So its tests run against real brokers, and read what it
wrote with librdkafka.

## Figures

Kafka 4.4.0 and the client on the same six cores of a shared 32-core Xeon VM, over loopback. Messages are 200 bytes.
`tests/kafka/measure.rs` prints all this. Other work ran on the machine, so here are two runs: a load average of about
13, then of 36 and rising. The second also retries a busy coordinator a millisecond sooner.

| p50 / p99, ms | 1 broker | again | 3 brokers, 3 replicas | again |
| --- | --- | --- | --- | --- |
| commit 1,000 to one partition, 10 ms apart | 2.5 / 3.9 | 1.9 / 8.2 | 7.4 / 25 | 9.2 / 19 |
| the same, back to back | 4.5 / 8.4 | 3.7 / 8.8 | 11 / 27 | 13 / 51 |
| commit 100 to 16 partitions, 10 ms apart | 2.0 / 3.0 | 2.6 / 3.3 | 6.7 / 12 | 9.5 / 28 |
| open a sink over an open transaction (p50 / worst of 100) | 5.3 / 17 | 3.3 / 14 | 9.1 / 32 | 17 / 30 |
| a new reader's first megabyte (p50 / worst of 100) | 3.4 / 11 | 2.5 / 8.7 | 2.5 / 8.9 | 4.0 / 9.5 |
| append to the ledger for 8 tasks | 0.3 / 0.6 | 0.2 / 2.9 | 1.0 / 7.1 | 1.5 / 7.1 |
| read a task's 6,000 ledger entries (p50) | 5.8 | 5.9 | 5.9 | 5.9 |
| open 1,536 sinks, as a rollback does (median of 3) | | 670 | | 2,500 |

The client's CPU is 0.3 to 0.8 ms for a commit, whether of one message or of a thousand, so it is commits that cost and
not messages. Reading a backlog costs 0.10 to 0.15 µs a message, and a ledger append 0.03 to 0.17 ms.

With three brokers and `broker.session.timeout.ms=3000`, every writer and reader had moved on 6.3 s after a broker was
killed, 4.5 s after one was frozen and 0.8 s after one had stopped in good order. That is one run of the fault test, and
includes its reading of the ledger.

## Transaction protocol 2 was the wrong way to save a round trip

Under protocol 2 a client need not add partitions to its transaction: each leader does so for it. That looked like a
round trip saved. But a leader that finds the coordinator busy waits 20 ms before it asks again, and the coordinator is
busy just after a commit, and while another leader is asking.

| p50 of 150 commits to 16 partitions, ms | 1 broker, back to back | 5 ms apart | 3 brokers, back to back | 5 ms apart |
| --- | --- | --- | --- | --- |
| leaders add the partitions | 22.8 | 1.3 | 88.9 | 68.6 |
| we add them all first, and retry at once | 4.4 | 2.3 | 16.6 | 8.1 |

So Tarn always adds them itself. It still ends transactions by protocol 2 where the cluster has it, for the new epoch
that each then gets. Without that, a delayed request to end one transaction can end the next (KAFKA-17754); so on any
broker, such a request that goes unanswered spends the writer. Epochs run out after 32,767 commits, about five minutes'
worth; a slow test, run by hand, passes that point.

Adding took 3.8 of those 8.1 ms. So it is done as soon as a sink has a frame, final or not, if its last two transactions
had the same partitions. A quiet sink has no transaction open. [where-the-wait-goes.md](where-the-wait-goes.md) has the gain.

## A connection for each request

A broker takes one request at a time from a connection, so pipelining would queue a commit behind a long poll. Each
request borrows a connection instead, which also leaves nothing to demultiplex.

No single timeout suits both a slow broker and a frozen one. After a second of silence the client asks the other
brokers whether this one is still a member, and leaves it when it is not: that is the moment at which its partitions have
new leaders.

## What the tests found

- A lone Kafka 3.9 broker that is killed comes back in the same leader epoch. If it has lost the end of its log, and
  other messages take those offsets, Kafka's own check for divergence sees nothing. After any gap of a second, a reader
  now looks again at the last message that it handed out.
- A scan of a topic that had been deleted and created again found it empty, and so a sink read "nothing committed".
  Writes name a topic, and only fetches name its id. Every such scan now fetches at least its own probe.
- On Kafka 3.4.1 the test with three brokers fails: after one is killed, some sinks never commit again. The surviving
  coordinators listed their transactions as `PrepareCommit`, which only a coordinator can finish. [Such releases are refused](bugs/kafka-31-old-releases-hang.md).
  It passes on 3.9.1 and 4.4.0.

## etcd

Its client crate needs `protoc` on every machine that builds Tarn. The control store makes five kinds of call, a few
times a second, so it uses etcd's JSON gateway through the HTTP client that the object store already brings.

## Details of the behaviour

A worker keeps two to four connections to each broker, and uses a twelfth of its `memory` to read ahead. When a broker throttles Tarn, the status warns.
