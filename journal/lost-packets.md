# A host that loses packets

## The problem

At 519d9e4a one host of four lost a quarter of its packets to Kafka for 20 s. Payments waited 9.8 to 17.6 s in six faults of six, and the host was never replaced. Had it lost them all, that would have cost 1.1 s.
Any answer made a broker good, and a worker was judged slow only by its processor and its disk. With a quarter of all its packets lost, 5 of 20 faults cost over 2 s, and in 3 a sound worker went, on one complaint about its link to the lossy host.

## Which evidence

| option | verdict |
| --- | --- |
| The age of each worker's oldest request, beyond the median worker's | The first plan, and wrong. A worker's ledger has its own partition, so one slow follower delays that worker alone. Its heir would write to the same partition, and go next. Of 600 workers, a slow broker delays 20 and the median not at all |
| The same, compared among the users of each broker | The slow follower still passes for a lossy host |
| The lateness of greetings, which need no follower | Not built. A worker that is short of processor time reads its greetings late too, so crowded cores would get a new way to evict |
| The machine's count of retransmissions | It has other programs' traffic, and rises on a sound host whose peer is lossy |
| **The kernel's state of each connection** | Chosen. A slow, full or frozen process still acknowledges, and a starved one cannot delay its kernel. So only the network makes this evidence |

It fails behind a proxy that ends TCP on the worker's own machine, as a service mesh does. Nothing is then worse than before.

A connection *waits* if it has timed out since the last look, is repeating a packet, or has had none acknowledged for 60 ms beyond its round trip. The count of retransmissions would be simpler, but it includes probes that a delayed acknowledgement
provokes, and fast repeats that cost nothing. A worker looks at all its connections only while the tick that it reports stands still, and it sends nothing while it has no losses.

## Whose fault

Both ends of a way have the same losses, so one complaint cannot name the host. The leader joins all ways, and gives each to the end that has losses elsewhere too.

| rule | what it prevents |
| --- | --- |
| A way is not a host's fault if its other end has half as many losses elsewhere | The eviction of a lossy host's peers, or of a lossy broker's users |
| A host must have waited in ten of the last twenty heartbeat intervals, and in one of the last three | An eviction for one lost packet, or for a burst that is over |
| And in ten more than the median host | See the wrong guesses |
| A broker that has been lossy for several hosts counts against none for ten seconds | Its connections recover one by one, and the last is not to blame |
| One unbroken wait between two workers does not count | See the wrong guesses |
| Where complaints leave two hosts tied, the one with more lossy ways goes | The 3 sound workers of 20 |
| A spare bids if a quarter of the hosts lose packets to the leader, and not to it | A lossy leader hears everyone late, and would evict them for silence |
| A worker that went for its losses stays out until it has had none for four seconds | As a standby it would stall the job again |

The suspect then runs up a debt by [the one rule](one-rule.md), so it goes once it has cost as much as a takeover.

## Wrong guesses

- That comparing the two ends of a way is enough. With 1% lost everywhere, some host is unlucky in every second, and the simulator evicted three of four. The median host's waits are now added to the bar.
- That a cut is only a severe loss. It was then charged twice, by complaints and by the kernel, and 149 of 1,000 drills evicted a worker that was only late.
- That the bar of half a second was proof enough without the price, or the reverse. A real job whose price had risen to 800 ms took twice that to evict. Waits beyond the bar now count as debt at once.
- That a member's losses are its own. On separate machines a quiet host was let in as its cut healed, and was evicted again within a second, for having waited "100% of the time". Most of that was the cut, when it had held nobody up. That was four of eight evictions without a fault in the next run.
  Only losses since both ends joined now count, and a worker is not let in while a connection still waits for its next retry. Neither has run on separate machines.

## In the simulator

A barrier can now *thin* a way. A packet that is lost arrives when TCP would have sent it again, and later ones wait behind it. From seed 1,000,000,000 on, two seeds in three draw such faults, of a worker, the leader or a broker.
In `lost_packets.rs` a host that loses a quarter of its packets, to all, to the stores or to its peers, is evicted 0.7 to 1.0 s later.

## With real processes

These are lightly optimised builds on four cores of a crowded machine, and the figures are worst waits. The right host went each time, and no answer was wrong.

| load, and what loses a quarter of its packets | 519d9e4a | now |
| --- | --- | --- |
| 100 records a second and one broker; one host of four, to Kafka | 9.8 to 17.6 s | 0.95, 1.01, 1.68 s |
| Kestrel and three brokers, in `lost-packets`; a worker, to Kafka | not run | **4.4, 2.3,** 1.2 s; in a later run **3.8, 3.5** s |
| The same, to its peers | not run | **3.3,** 1.2, 1.1 s; later 1.8 s |
| The same, to everything | not run | 1.6, 1.0, 0.9 s; later 1.7 s |
| The leader, to everything | not run | 0.8 s |
| The brokers, for 30 s | not run | Nobody was evicted. Payments waited 31 s |

The faults over two seconds were among each run's first four, on brokers that were still cold. The price of a takeover then stood at 560 to 800 ms, and the job took two seconds to be protected again. The first run was before waits beyond the bar counted at once.
The later run ended at its fourth fault, since the case took a handover for a second eviction. That check is mended.
One whole run since then, on 28 cores that other builds were using, passed with waits of 0.7 to 1.6 s in its ten faults. So those misses were of the four cores and the cold brokers, as far as one run can show, and nothing was changed for them.

## What is left

Waits for the embedded log, etcd, PostgreSQL and the object store are not counted. Nothing has been run with more than six workers or on a real network.

A host that loses packets only to other workers shows nothing while it is out. So it is let in after four seconds, and then after twice as long each time up to thirty, and each return costs about a second.
