# Where a payment's wait goes on many machines

**The problem.** On 16 and 64 machines the median wait was 400 to 570 ms, against an aim of 300 for the p99.
[bench/results/scaling.md](../bench/results/scaling.md) describes the machines. The host took up to 38% of some VMs' time during these runs.
Each figure is a mean over 8 s of one run, from timers in a build made for the purpose. So trust only large differences.

## The parts

64 machines, 192 workers, 24 brokers, 1,000,000 payments a second, in ms. The three ran one after another.

| | before | cadence, and beginning ahead | those, and a ring |
| --- | --- | --- | --- |
| **median wait** | 614 | **413** | 503 |
| p99 wait of each second, least and most | 917, 1,409 | **573, 782** | 684, 1,040 |
| from a sink's step until its commit | 423 | 253 | 306 |
| of that, from any step until it is final | 240 | 151 | 201 |
| one write to the ledger | 21 | 17 | 21 |
| a transaction: adding partitions, appending, ending | 39, 38, 21 | 47, 30, 17 | 44, 28, 18 |
| a worker's writes to links each second | 2,460 | 2,560 | 2,580 |

On 16 machines at 300,000 a second, the verdicts' own clocks showed 32 ms from when a payment was due until the source
read it, 52 for the next two hops, and 296 for two more hops, the frontier, the commit and the reader.

So **most of the wait is Kafka's**. A replicated write takes 17 to 38 ms here, where loopback takes one. The frontier waits
for the slowest of all workers' writes to the ledger, and takes seven to eleven times as long as the mean one.

## What was tried

| design | outcome |
| --- | --- |
| **A cadence.** A large worker steps once in a period, and writes to all links when its standbys have answered. Their answers, ticks and reports wait for no period | Kept. Before, each of those waited out a paced round. It writes no more than before |
| **Beginning a transaction ahead**, as soon as a sink has a frame, and choosing the frames only then | Kept. It takes the slowest of the three requests off the newest frames' way. It was measured only together with the cadence: the median fell by a third on 64 machines, and from about 490 to 385 ms on 16, where the ring came with them |
| **Replicas in a ring**, so that a broker follows two others instead of all | A wrong guess. Brokers were 45% busy instead of 60%, but waits were longer: in whole runs on 64 machines, a median of 971 ms at 840,000 a second against 520 at 980,000. Perhaps small writes queue behind large ones in the one fetch. It has been removed; `107db23` has it |
| Appending without the leader's check with the coordinator, and a period of 8 ms | No gain beyond the noise |
| 30 ms more between transactions, and a cut every second | The same, though a worker sent less than half the bytes of cuts |

## Without transactions

These are from [tenth scale](../bench/results/scaling.md#kafka-at-tenth-scale), with the idempotent sink unless they say otherwise. Each is the last 15 to 25 s of one run in
[kafka.jsonl](../bench/results/kafka.jsonl), in ms.

| run | what differs | median | p99 | slowest append of input |
| --- | --- | --- | --- | --- |
| `old1` | `35d65e0`, with transactions | 320 | 668 | 490 |
| `hedged`, `new1` | The ledger is hedged. The first had cold brokers | 199, 208 | 786, 438 | 548, 448 |
| `both` | Both ledger partitions are written, as below | 180 | 453 | 597 |
| `s200` | The tick is held at 25 ms | 185 | 438 | 371 |
| `flush1` | That, and a `flush-interval` of 1 ms | 145 | 383 | 323 |
| `direct` | `s200` without relays | 163 | 397 | 507 |
| `b-flush1` | A `tcp_rmem` of 4 MB: a wrong guess | 135 | 385 | 341 |
| `rto` | A `tcp_rto_min` of 20 ms: another | 132 | 363 | 328 |
| `r-both` | **Followers' buffers sized by the kernel**, and the present [pace](pace.md) | 156 | **223** | **92** |
| `f1` | That, a `flush-interval` of 1 ms and a tick of 20 ms | 134 | 242 | 114 |
| `r-old`, `old2` | `35d65e0` with those buffers | 266, 268 | 819, 432 | 80, 141 |

**The tail was not Tarn's.** No setting brought the p99 under 360 ms, and the clients' own appends stalled for 250 to 300 ms about once a second. The brokers'
`TCPRcvQDrop` counter rose about as often. A follower fixes its receive buffer at 64 kB, by `replica.socket.receive.buffer.bytes`, so the kernel's
limits do not apply to it. Setting that to -1 ended the stalls. One packet on this network can nearly fill such a buffer, so an MTU of 1,500 may never show it.

A shorter `flush-interval` takes 20 to 40 ms off the median, for about a fifth more of a worker's CPU and half as many packets again. Doing without relays takes off 20, for twice the packets.

## Left open

- Runs with checkpoints had stretches of 15 to 20 s in which the p99 was 2 to 5 s, with no fault. The one run whose uploads
  were all refused had none. That points at the uploads' traffic, 5.9 GB in 7 s on 64 machines, but does not prove it.
- Six workers that nothing had struck were evicted as having stopped answering their peers: five on 64 machines with the
  ring, while waits were several seconds, and one with the period of 8 ms. Stolen time is the likely cause, but that was not shown.
- Decisions that are on a standby could be final without the ledger, at the price of what a rollback promises. That would
  take the slowest broker out of the frontier. It has not been tried.
