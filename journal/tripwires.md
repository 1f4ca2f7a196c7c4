# Tripwires: keeping a late batch out of a partition that has forgotten its fence

**The problem.** The default sink's fence is a marker in each partition. A partition forgets the marker if it is emptied and then moved ([kafka-4](bugs/kafka-4-forgotten-fence.md)), or created again
([kafka-32](bugs/kafka-32-late-batch-in-a-new-topic.md)). It then accepts a batch that the network or a pause has held up, and output is doubled. A writer's own first attempt does the same after its repeat, with no takeover at all.
A *clearance* of three seconds narrowed the hole, and caused kafka-36, kafka-38 and kafka-39.

No field of a batch can close it. But a broker refuses a whole *request* that holds transactional batches of two producers, and it looks only at partitions that exist. So a request that has two such batches for
partitions that do *not* exist is accepted until somebody creates those. That rests on the cluster's metadata, which no emptying, move or restart touches. An earlier trial held a batch on an open connection, on Kafka 3.8.1, 3.9.1, 4.0.0, 4.2.0 and 4.4.0:

| the late batch | plain | with a tripwire |
| --- | --- | --- |
| Of a replaced writer, after emptying and a move, whole or with only its last byte held | Accepted | Refused |
| After the topic was created again | Accepted, unless it named the topic by id | Refused |
| A first attempt that its writer had since repeated, after emptying and a move | Accepted | Refused |

That trial also ruled out the other ways. A limit on timestamps only shortens the race. A guard ahead of the batch can be parted from it. Transactions had a median wait of 457 ms against 12. Revoking an ACL needs an administrator.

## Who may use which wire

| option | verdict |
| --- | --- |
| The assignment holds the wire's number, and the leader trips it | The first design. It adds a stored field, and a writer that has lost a connection must wait for the leader and the control store, without which output should go on |
| A wire for each sink, or each worker | No sink is disturbed by another's trip. But a rollback of 512 sinks creates 1,024 partitions in 512 topics |
| Every open trips the lowest wire | It stores nothing, but a rollback's opens come 32 at a time and then again from the workers, and each round trips |
| **One series of wires for the job. A sink's bookmark names a wire before any batch bears it** | Chosen |

The bookmark is fenced and never emptied, so a replaced writer cannot get another wire. An open trips what the bookmark names, which for all but the first of a worker's or a rollback's sinks is tripped already.
A sink that has closed names none, so a job that was stopped starts with no trip. Only the connector changed. The price is that a trip costs each of the *other* sinks a refused request, a question and a bookmark.

Many writers that lose one broker all want the same wire tripped. Each process asks once for each broker, and the controller turns down all but the first. A writer asks only once its partition has a leader that answers.
An earlier trip would have every sink write a bookmark while Kafka still waits for the dead broker's replicas, and so stop sinks that did not need that broker.

## Must a successor wait for the trip?

| option | verdict |
| --- | --- |
| Write under the marker at once, and trip in the background | It costs nothing, and works without a controller. But the trip can be held up like any other request, and the hole is open until it lands |
| The same, only while the controller is away | Moving or creating a partition needs the controller too. But a move that is waiting races the trip when the controller returns |
| Trip when a worker is first suspected | A worker that is alive takes the next wire, so the successor must trip again |
| **Trip beside the markers, and read the markers back afterwards** | Chosen. A marker that is still there shows that its partition forgot nothing before the trip |

So a dead worker's sinks wait while Kafka has no controller, and all other sinks go on. That costs time and no answer. `a_successor_does_not_rely_on_its_marker_until_the_wire_is_tripped` has the partition forget, and accept the late batch,
while the trip is held up. The successor then finds that batch, where one that had not waited would have written it again.

Brokers can lose track of a controller that is there, so a trip [also asks the controllers themselves](bugs/kafka-45-trip-behind-a-lost-controller.md). That page has the argument that no sound design does without them.

A trip counts once each partition's *leader* shows it, in an answer that also names the leaders. Brokers apply metadata in order, so every later leader knows of it too.

## A writer's own repeat

The first version tripped the wire, checked that the partition had not been emptied, and sent the batch again. **That was not enough.** If the first attempt had been accepted, the *repeat* is a late batch with a good wire, and the partition can forget while it is on its way.

| option | verdict |
| --- | --- |
| Open the sink again | Sound, but it stops all of the sink's partitions, and needs the control store |
| Write a marker, and search up to that | Sound, but a frozen broker holds a transaction up for a minute |
| **Ask where the leader's log ends, wait until that is replicated, and search up to there** | Chosen. The batch goes again only if it is not there |

`ListOffsets` tells the end of the leader's log to a caller that gives the debugger's replica id. With a follower frozen, Kafka 3.8.1 and 4.4.0 answered 2 to that caller and 1 to a consumer. Batches that failed together are looked for together,
which also took away the cause of [kafka-37](bugs/kafka-37-batches-swamp-a-slow-broker.md).

## Getting rid of tripped wires

Partitions cannot be removed from a topic, and deleting the topic makes its wires good again. So each hour has a topic, which that hour's first trip creates. Its creator deletes those that no batch can bear any more: by default, those of four hours ago or earlier.
The hour is the brokers', and nobody has to agree on it, since the bookmark names the wire. A job with no faults has no such topic. Past 100 trips in an hour, a writer waits 20 ms longer before each, so that a bad link cannot fill the cluster.

Those topics have only as many replicas as a bookmark needs in sync, so that they [can grow while a broker is down](bugs/kafka-42-no-trip-without-a-broker.md).

A topic that does not exist has no id, so output names its topics by name again, as it did before Kafka 4.1. A writer that was never replaced can therefore write once or a few times to an output that has just been created again, before it hears of that.
Ids would need each hour's topic to exist beforehand, and so the controller once an hour in a job with no faults. Bookmarks bear no wire, and keep their ids.

## The probe

The check is no documented feature. So each process sends each broker a request that must be refused, and again if the broker's versions change. It has two empty transactional batches for partitions that exist, and a third for a topic that does not.
The third is the proof: a broker that refused the first two each for itself might use the same error, but only one that refuses the whole request gives it to the third. No broker can append an empty batch.
Probing each connection, as first designed, would log a stack trace for each of thousands. No other maker's broker has been tried.

## Fewer fetches

An open made two or three fetches for each partition. The fetches that one task makes of one broker at the same moment now share a request (`client/gather.rs`), and so do its questions about offsets. The search still deals with one partition at a time.
A partition whose next batch did not fit goes again alone. The test that counted 66 fetches for 32 partitions now passes its limit of 31. A quiet partition's last batch is still looked for before its next is sent, but no answer can be too late for that.

## What it costs

72ae7e51 and 546b6be9 ran in turn, three times each, on a 32-core EPYC VM that ran nothing else, with Kafka 4.2.0. The VM's host was busy, so the runs vary. 546b6be9 has other changes too, to the ledger, keys and topics' settings.
The crashes are `tarn-bench crash --workers 8 --rate 40000 --faults 10 --checkpoint-interval 4s` on three brokers. The connector's rows are `figures_of_the_default_sink` on the same brokers, and are medians. The last row is
`tarn-bench saturate --workers 8 --seconds 12 --kafka`, on one broker. Every answer was right.

| | 72ae7e51 | with tripwires |
| --- | --- | --- |
| A crash's worst wait, the median of ten, in ms | 205, 223, 202 | 178, 230, 217 |
| The worst of the ten | 300, 2,399, 304 | 213, 330, 295 |
| From noticing the crash to the first commit, the median of ten | 58, 61, 62 | **81, 111, 103** |
| The connector: an open and its first commit | 23, 30, 28 | **63, 73, 71** |
| The worst commit of 63 other sinks, in a calm fifth of a second | 11, 12, 12 | 9, 11, 13 |
| The same, in one with a takeover | 9, 11, 11 | **26, 30, 29** |
| A commit of ten messages, back to back | 3.2, 2.8, 2.6 | 2.9, 2.7, 2.6 |
| Payments a second, saturated, in thousands | 1,000, 801, 967 | 982, 973, 997 |

So a trip adds about 40 ms to a sink's open, and about 18 ms to one commit of each other sink. The change in the worst wait is within these runs' spread. Nothing shows in a steady commit or in throughput.
An earlier trial put a trip alone at 33 ms on one broker, and a wire at 26 µs of the broker's time for each request. A job of hundreds of workers has not been measured.

The fault suite's `broker-away` passed with both, side by side on the same four crowded cores. A killed broker made output wait 14.2 s at 72ae7e51 and 15.8 s with tripwires, and a frozen one 62 and 70 s. Another run with tripwires had 13.1 and 62 s.
These are too few runs to show a difference or to rule one out.

## In the simulator

A partition there forgets its fence whenever it could have been emptied. Seeds of 1,500 that gave wrong output, with each rule taken away:

| without | seeds |
| --- | --- |
| `NameWireFirst` | 2 |
| `TripAtOpen` | 16 |
| `TripBeforeRepeat` | 27 |
| `FenceListed` | 278 |

**A wrong guess** was that the markers would still be needed as they were modelled. With wires, no seed of 20,000 needed them. What is left of their job is to show that the earlier batches are replicated, and so can be found. The model now hides a last batch from an open that wrote no marker.
It has one broker, and so does not model leaders that hear of a trip late, the hourly topics, or the search before a repeat.

## A second look

Reading found no order of events that lets a late batch in or loses one. It did find [a wait](bugs/kafka-42-no-trip-without-a-broker.md). Two jobs were then run under load on a broker with `auto.create.topics.enable`, and neither repeated or missed a message.
One had 15 takeovers around the change of the broker's hour. The other had its wires deleted, was rescaled, rolled back, and changed its sink twice.
