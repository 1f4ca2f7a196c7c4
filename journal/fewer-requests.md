# Fewer requests

**The problem.** With 60 workers and 250,000 payments a second, the busiest of six brokers used 83% of their CPU while the workers were
mostly idle. Most of Tarn's requests do not depend on the rate, and nothing counted them. The worker's `kafka_*` counters now do.

| requests | before | now |
| --- | --- | --- |
| Fetches | One for each partition, each on its own connection | One for each broker, in a fetch session, as far apart as ledger writes take, up to 25 ms |
| Publishing offsets | Each source task, each second: finding the coordinator, and a commit | One commit for each worker and topic, each second |
| Looking for new partitions | Each source task, every 5 s | A worker's sources all look at the same moment, and share requests |
| Metadata, while a broker is silent | Each waiting request asked five times a second | They share answers that are up to 200 ms old |
| Retries | After 100 µs at first, and at most 100 ms after a timeout | After about as long as a ledger write takes, and half a second after a timeout, with jitter |

**A shared fetch must hold nobody up.** A broker cannot be told to add a partition to a long poll that it is holding. So only readers that have
caught up share fetches. They gather for a millisecond, and one answer releases them all, so they come back together. One that comes while a
poll is held starts another fetch, in another session. A reader that is new, is behind, or has just had an error fetches alone and at once,
as all did before. That also serves a message which is too large for a partition's share of a fetch. The worker used to pace each partition
by itself, which would keep readers out of step, so it now hands its interval to the client.

**Quotas.** A broker enforces a quota by ignoring the connection that broke it for a while. Tarn has a pool of connections, so it could take another and
break the quota further, or lend the ignored one to an unrelated request. Now an ignored connection is not lent, and further requests of that kind
to that broker wait.

**Seen so far.** With `totals` on four workers and six brokers, on one overloaded machine, the most numerous requests were the "other" ones, about 19 a
second for each worker. By the code those are signs of life, asked of brokers that a worker has not heard lately. From 16 workers on, workers take turns at that.

## At tenth scale

Each second of `r-both`, Tarn made 12,200 requests, of which 4,800 were writes to the ledger. `35d65e0` counts none. These are single runs from
[kafka.jsonl](../bench/results/kafka.jsonl), all at 250,000 payments a second on warm brokers.

| followers' buffers | run | Tarn's requests a second | a broker's cores |
| --- | --- | --- | --- |
| 64 kB | `old1`, which is `35d65e0` | | 1.53 |
| | `new1` | 6,900 | 1.25 |
| | `both` | 9,000 | 1.29 |
| | `s200` | 11,300 | 1.24 |
| | `direct` | 12,300 | 1.31 |
| the kernel's choice | `r-old` and `old2`, which are `35d65e0` | | 1.52 and 1.51 |
| | `hedged2` | 9,800 | 1.35 |
| | `r-both` | 12,200 | 1.34 |
| | `f1` | 13,700 | 1.35 |
| | `r-t15` | 14,700 | 1.41 |

**So the brokers' CPU now hardly depends on how many requests Tarn makes**, and the aim of halving it was missed. What is left must be mostly the payments' bytes, their
replication and the clients' requests. The brokers were not profiled, so its parts are not known.

## At the target

At [600 workers](the-target.md#d-600-workers), thirty brokers were 72% busy. Tarn made 83,000 requests a second.

| kind | for each worker and second | what was done |
| --- | --- | --- |
| Ledger | 72: one write in each period, to two sides | Kept. [Hedging](ledger-on-two-partitions.md) saves requests only while the brokers are quick, and lengthens the slow writes |
| Fetches | 28, but up to twice that from quicker brokers | A worker in phase fetches once in a period, 10 ms before its steps |
| Output | 23 | Kept: it is under one for each period |
| Bookmarks | 6 | Kept. One a second would save 4% of the requests, and put about 0.7 MB a second more in each sink's cuts (computed) |
| Signs of life, and other | 7 | Kept |
| Offsets and metadata | 1.6 | Kept |

So a worker's own requests could hardly be cut. We guessed that the larger part was one that nothing counts: the brokers' requests to each other. With Kafka's placement, each of thirty brokers follows nearly all the others, so nearly every batch costs two fetches of its own.
Six brokers have five fetchers each, and those carry many batches at once. That would explain why their CPU never followed the rate. Tarn's ledger already gives a leader's partitions the same two followers.
The fleet could place `payments` and `verdicts` so too, with `--replicas-in-ring`, which `e7cc6790` still has.

**That guess seems to have been wrong.** In [the last run](the-target.md#d-last), with the ring, a broker's machine used 2.8 cores against 2.9, and Kafka's process 1.44 against 1.48. The slowest appends took far longer, perhaps because of the ring.
Tarn made 81,000 requests a second, so only 2% fewer. Fetches fell from 28 to 25 for each worker, although a write now took 19 ms and not 27.

**The ledger of three sides was not started.** It would save a round trip in each write. But it needs a repair for a lost side, a read that knows which sides are whole, and a way out where brokers forbid unreplicated topics.
Those could not be made safe in the time before this release.
