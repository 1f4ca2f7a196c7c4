# One slow broker delays only its own payments

## The problem

At 600 workers, payments waited 13 s while one broker was slow. A relay with no engine, on six brokers of one machine, showed how much of that is Kafka's.
No client can hide a broker from the partitions that it leads or follows. But Tarn also held up payments that never touched it, and held up the others for longer than the relay did.

The ledger had been the suspect, and was not the cause: 0.7% of its writes took over 100 ms, while appends of input took up to 10.9 s.

## How it was measured

`tarn-bench brokers` has six brokers, and places the topics so that four partitions touch broker 5, each in one way, and the rest are *apart*. Every verdict is checked.
The control answers the same payments in the same run. Kafka's own failover varies by two seconds from one fault to the next, so a control in another run would hide any difference below that.

These runs had 12 workers, local finality, a tick of 40 ms and a flush of 20, and 1,500 payments a second. The engine was an unoptimised build, on 28 cores that other builds and tests were using.
With no fault, its median wait was about 0.21 s and its worst 0.3 to 0.6. Each figure is one fault's worst wait, in seconds.

## What each change gained

| change | fault, and whose waits | before | after | control |
| --- | --- | --- | --- | --- |
| [Offsets are published by a task of their own](overdue-requests.md#futures-that-were-parked-with-a-lock) | A freeze of a replica of the job's group; apart | 9.7, 9.1, 7.7 | 0.53, 0.61, 0.46 | 0.12 to 0.20 |
| [Writes are kept when a broker returns](overdue-requests.md) | A stutter; touched | 4.4, 4.3, 4.4 | 2.5, 2.3, 2.3 | 2.1 to 2.3 |
| All of that page | A stutter; apart | 0.47, 2.3, 2.3 | 0.49, 0.52, 0.49 | 0.09 to 0.12 |
| [Overdue connections are prodded](overdue-requests.md) | Resets for 0.2 s, at 120 payments a second; all | 0.51, 0.61, 0.68, 1.2, 3.3 | 1.2, 1.3, and eight of 0.42 to 0.91 | 0.04 to 0.52 |
| Bookmarks beside their output | A kill during a freeze; apart, and not on the killed worker | 8.4, 0.78, 0.45, 0.46, 8.1 | 0.63, 0.46, 0.44, 0.47, 0.47 | 0.09 to 0.17 |
| Short timeouts on the brokers | A freeze; touched | 9.6, 9.8, 9.5 | 2.8, 2.2, 2.7 | 9.3 to 9.4, and then 2.1 to 2.6 |

All but the resets and the last row had Kafka's default timeouts. The two resets over a second came while the machine was so crowded that the calm wait was 0.86 s. The changes of the first four rows were built together, and are told apart by their faults. The question after each fetch was dropped with them, and was not measured by itself.

With everything merged and the short timeouts, ten freezes of a replica of the job's group cost the payments apart 0.43 to 0.70 s. The others waited 1.3 to 3.2 s, and within 0.5 s of the control in 39 of 40 cases. The fortieth was 3.2 s against 2.2.
The first report's own script for the reset, with a cut between network namespaces, gave 0.33 to 0.79 s in six cuts, where it had given over 10 s in 10 of 12. It ran with a copy of its job that names its write.
`freeze-hand-back` ran once, on four starved cores, and was right. Its waits say nothing. Nothing was run at 60 workers, under global finality or with an optimised build.

## Bookmarks

After any trip, every sink must write a bookmark before its next batch. So one takeover exposed every sink to three more brokers.

A new rule for which partition serves a task would have needed a new pin, and care for saved jobs. None is needed. A task's partition is its number modulo the count, so a topic with one partition for each task of the last sink can be *placed* so that each lies beside that task's output.
A saved job keeps its topic. Where a policy refuses the placement, the topic is made as before.

It goes by the job's last output, which is a guess at its busiest. It is skipped where every broker has everything, or where each sink writes partitions all over the cluster.

## The brokers' timeouts

They are worth more than all the rest to the payments that touch the broker, so the status warns of the defaults. Any lower value ends the warning, since how low is safe depends on the machines.

With those, partitions that the frozen broker had led still came back in steps of a second, on separate machines after 2, 3 or 4 s. A trace showed the new leader's high watermark standing still for just that long.
That fits a follower which asks the new leader before that knows of its election, and then waits for `replica.fetch.backoff.ms`. Our first guess had been the client's own second of silence. Six freezes each, with eight workers:

| that setting | input led by it | output led by it | the control, for output |
| --- | --- | --- | --- |
| 1,000, the default | 2.5 to 2.8 s, and once 4.0 | 2.5 to 2.9 s, and once 3.9 | 2.5 to 2.8 s |
| 100 | 1.8 to 2.7 s | 1.9 to 2.4 s | 1.6 to 2.6 s |

`scripts/servers` has them only with `--quick`. The test suites start many brokers on few cores, where one can stand still for longer than a session of 1.5 s.

## Wrong guesses

- The first kills during a freeze showed no harm before the change. They had hit sinks that write to the frozen broker, and those trip nothing until it has been dropped. The scenario now kills the worker of a sink that is apart.
- Resets at 1,500 payments a second cost the old client 1.5 s at most. A busy partition's fetch is answered at once, so the request is still unacknowledged, and the kernel's own retry draws the reset. Only a fetch that is *held* is lost unheard, so that fault now has a low rate. Even so, five such faults did not show the ten seconds that the first report had.
- The first run of the scenario found a panic that the client's tests had not: a probe for tripwires that had been prodded was followed by a write on the same connection.

## The reproducers, and the soak

The two reproducers of a frozen broker could not tell, in all but one of their first four runs, while builds had the machine at a load of 200 to 300: calm waits were over three seconds, and starved workers were evicted.
In that one, the case of the group passed and that of the hand-back failed, with a false eviction during the freeze, which is the case below. Run one at a time, at a load of 100 to 190, both then passed three times running, and once without their triggers.
The soak passed, with 256 faults in 31 minutes and no growth. It ran before [the early check of the owner](a-wide-takeover.md#the-owners-check-beside-the-fence).

## The goals, on the merged build

These ran on one machine whose load was 115 to 390, with 12 workers and Kafka's default timeouts. Every verdict was right. Three of the scenarios had first been started side by side, and never caught up with their load, so they were run one at a time.
They are of builds that had [a quicker read of the claim](stand-ins.md#the-claim), which has since been taken out. Only a takeover or a handover reads that.

| fault | goal | worst waits | |
| --- | --- | --- | --- |
| Ten freezes of a replica of the job's group; apart | 1 s | 0.33 to 0.82 s | met |
| Ten freezes before a hand-back; apart | 1 s | 0.46 to 0.79 s. On the killed worker, 1.02, 1.73 and eight under 0.9 | met, but for those two |
| Freezes beside a takeover | 1 s | [0.2 to 0.8 s, or 8 to 10](stand-ins.md#with-real-processes) where the claims touch that broker | **missed** |
| Ten stutters; the four ways that touch it | The control's, and 0.5 s | Within that in 35 of 40. Three were a stutter of 2.1 s later, and the others 0.6 and 2.8 s over | **missed** |
| Ten resets, with the brokers' short timeouts | 1 s | 1.2 to 3.5 s, where the control had 0.5 to 3.0, on four cores at a load of 380 | it cannot tell |
| Eighteen resets, in the report's own script | 1 s | 0.5 to 2.05 s. Three were over 1 s, all at a load near 300 | **missed** |
| A quarter of one host's packets, nine times | 2 s | 2.15, 3.1 and 7.7 s at a load near 300, and later six of 1.0 to 1.4 s | **missed** |
| A service that hangs, three times | Within its memory | 87 to 91 MiB of 256, with no eviction | met |
| etcd away under a cap on memory, three times | It comes back | After 36 and 47 s. Once not within 150 s, though it was running and no worker had been killed | met twice |
| A coordinator that returns, 72 times | No eviction | None | met |

A pause of 0.6 s was not run, and nothing was run at 60 workers.

The group of reproducers ran three times, and once without its triggers. The first pass, at a load near 300, had one failure, for lost packets, and two cases that could not tell. The second and the third passed whole. Without triggers the case of lost packets failed, at a load near 370.
Its two cases of a frozen broker passed each time, but their limit is looser than the goal: payments apart waited 0.7 to 2.3 s. The job of the group stress was the adapted copy.

## What is left

A sink that is itself taken over waited for the frozen broker in 10 of 10 faults, for 7.9 to 9.9 s with Kafka's defaults. Its open needs its transaction coordinator and a write to the job's claims.
On six brokers each of those has a replica on the victim half of the time, and on thirty a tenth. In four traced faults one heir waited, for the whole 1.1 s in `InitProducerId`, whose coordinator had a follower on the frozen broker. The other three committed after 0.09 to 0.21 s.

[Stand-ins](stand-ins.md) have since taken the third of these ways.

| a way round | why it was not built at first |
| --- | --- |
| Choose each sink's transactional id so that its coordinator's partition lies beside its output | That topic has 50 partitions, and thirty brokers have 4,060 sets of three. It would serve only small clusters, and only new jobs |
| Send the markers ourselves, as Kafka's tool for hanging transactions does | It needs a right on the whole cluster, and epochs that no coordinator has given out |
| Fence by the tripwire alone, and go on with the old producer's sequence numbers | A batch that has passed the wire's check may land after the heir has searched. It would be told from the heir's only if both were cut alike. That is a new fence, and needs its own simulation |
| Read the claim from a majority of its replicas, with no write | It frees only the claim's followers: 13% of heirs would wait on thirty brokers, in place of 19 (computed) |
