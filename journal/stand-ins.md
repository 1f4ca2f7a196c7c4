# A sink that stands in for its predecessor

## The problem

A worker was killed while one broker of six was frozen. Its sinks' heirs [waited 7.9 to 9.9 s](slow-brokers.md#what-is-left) in ten faults of ten, though none of their partitions had a replica on that broker.
An open writes to two more partitions, which lie wherever Kafka has put them: its transaction coordinator's, for the epoch and the markers, and the job's claims, for the probe that makes a read current.
Each has a replica on the frozen broker half of the time on six brokers, and a tenth on thirty.

## The fence

| option | verdict |
| --- | --- |
| A transactional id whose coordinator lies beside the output | It serves only small clusters, and only new jobs |
| Write the markers ourselves | It needs a right on the whole cluster. And a coordinator whose own marker is later refused for a low epoch never ends that transaction (by reading; not tried) |
| Have the standby take its epoch beforehand | The markers still need the coordinator, and the primary could no longer renew its lease |
| Raise the epoch with a plain batch, as an idempotent producer may | An output partition is then fenced only by the first batch, after the search. A late batch can land in between |
| **Keep the epoch, and go on with its sequence numbers** | Chosen |

The last had been turned down, since a late batch "would be told from the heir's only if both were cut alike". That was the wrong guess. They need not be told apart.
Kafka numbers messages, and not batches. Both writers send the same final messages in the same order, so in one epoch a number always means the same message.

| the predecessor's late batch | the stand-in's first |
| --- | --- |
| Lands first, and has as many messages | Is taken for a repeat, which it is |
| Lands first, and has more or fewer | Is refused. The sink opens again, in the ordinary way |
| Lands second | Stands. The late one is refused, or taken for a repeat |

Bookmarks are no such stream, so the stand-in takes two numbers there with one batch. The predecessor's next bookmark has one record, and is refused for good. The wire is tripped as ever.
That batch is no bookmark itself, since a copy of the last would hide from later opens that the partition had lost its end. Every release since format 19 skips its key, so no stored format changed.

The ordinary open begins first. The stand-in begins only if the coordinator has not answered in 150 ms, and is dropped if it answers meanwhile. To every later open the two writers look like one, so the fence of a rollback is what it was.

| a stand-in | because |
| --- | --- |
| Raises no floor but by its own batch, and drops no partition | The late batch may land at any time until then, and the next open must find it. This is `StandInKeepsFloors` |
| Lasts a minute, and never closes | Its floors would grow old |
| Follows only a fresh bookmark, and no other stand-in | Otherwise a chain of them could outlast the transactional id that fences them all |
| Follows no bookmark from before an election | Only the ordinary open looks for bookmarks that have been lost |
| Writes no dead letters | Those take numbers that are no message's of the stream |
| Settles no tick for rule 14, and is never the first sink of its vertex. Its predecessor settles only by bookmarks | An answer of "repeat" vouches for the messages, but the stored header may have the other writer's lower frontier |

A writer that looks for its unanswered batch used to know it by its first number. It now compares the last too. That was found by reading, and would have lost messages.

## The claim

| option | verdict |
| --- | --- |
| Have each bookmark name its history, and read no claim | It would serve even if the claims' leader is frozen. But it needs a new stored format, and gives up the check that the brokers are no copy |
| Read from two followers | A follower that has lost its disk, or a move of the partition, could hide a claim |
| Read from the leader, once all brokers but one have named no later leader | Built (`6ba5ef4e`), and taken out again |
| **Keep the probe** | Chosen. So a sink still waits while the claims have a replica on the frozen broker |

An acknowledgement needs two replicas, and each knows of a leader before it copies from that. So one of the brokers that answer should know of any later leader.
But suppose that all those are cut off from the controller, and that a new broker has joined and taken a replica. That one and the silent one can then acknowledge another history's claim, and a sink that missed it could write wrong output.
That a witness reaches the controller does not show that it has caught up. Only a change that is made through the controller, and then seen at the leader, would. That, or the first option, is the next step.

## In the simulator

Partitions there now count messages, as Kafka does. With `--stand-ins`, four opens in five try to stand in, and one batch in ten stalls past the check of its wire for up to three silences.
At first those stalls went on after all had healed, and 3 seeds of 12,000 were still working off their backlog at the deadline. None gave wrong output. Without `StandInKeepsFloors`, 1 seed of 600 writes a message twice.

## With real processes

These are eight faults of `tarn-bench brokers --fault freeze-takeover --slow-brokers`, with 12 workers at 1,500 payments a second, in a lightly optimised build on crowded cores. Every verdict was right.

| worst waits, s | before | with stand-ins |
| --- | --- | --- |
| Apart from the frozen broker, with their sink taken over | 7.9 to 9.9 | 1.35, 1.00, and six of 0.45 to 0.59 |
| Apart, on other workers | | 1.51, 1.18, and six of 0.33 to 0.45 |

The first two came while the calm wait was itself over a second. Ten more faults, in a later build, cost those sinks 0.21 to 0.80 s and the others 0.32 to 0.83.
**Both runs had the read of the claim that has since been taken out.** They hold only for a job whose claims have no replica on the frozen broker.

Without it, two jobs had four faults each, at a load of over 350. The first fault of each met a backlog of 20 s, and says nothing. In the others, one job's heirs waited 8.3 to 9.9 s, and the other's 1.0 to 1.7 s, no longer than the payments apart.
That fits claims with and without a replica on the frozen broker, but their placement was not recorded.

Someone who wrote none of it then aimed the audit at it, by dropping `InitProducerId` while batches were held. Seven rounds had 251 stand-ins, 175 faults and 395,000 inputs, with no breach.
They had paused predecessors that woke, second takeovers, rollbacks, stops and dead letters. They had no keyless output, which the test against a real broker now has.

## What is left

The first sink of each vertex, a transactional sink, and every sink while the claims have a replica on the frozen broker still wait. So does one that the table above keeps from standing in.
Stand-ins thus cut the share of heirs that wait from 75% to about 50 on six brokers, and from 19% to about 10 on thirty (computed).
A stand-in waits for all its listed partitions, as any open does. Its end costs the job one more trip, a minute later.
