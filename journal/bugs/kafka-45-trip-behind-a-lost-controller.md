# kafka-45: a trip waits 30 s for a controller that has fallen silent

**Ended where workers can reach Kafka's controllers, and open elsewhere.** It came with [tripwires](../tripwires.md), and loses and repeats nothing. The campaign's `--doubly` found it.

**What shows.** The broker that leads Kafka's controllers loses power. The default sink's writes go unanswered, so it must trip its wire before it goes on.
Three brokers that were controllers too had a session timeout of 4.5 s. The three builds ran side by side, three times, on a machine whose load was 200 to 260 on 32 cores.

| build | output waited |
| --- | --- |
| 72ae7e51 | 10.7, 8.3 and 15.9 s |
| With tripwires | **38.9, 40.1 and 40.8 s** |
| The same, with `controller.socket.timeout.ms=3000` on the brokers | 14.4, 11.0 and 21.4 s |

The wait can also come later. In one run a broker was cut off from the others, and output resumed after 14 s. Seven seconds after that a worker handed its tasks over,
and output stopped for 33 s, with "Kafka did not create partitions of ... in time". Both sound brokers began to refuse the wire at the same moment, 31 s after the handover. 72ae7e51 waited 4.6 s there.

**Cause.** A trip creates partitions, and a broker forwards such a request. Kafka's `NodeToControllerRequestThread` keeps the controller's address, and forgets it only when the connection fails or the answer is
`NOT_CONTROLLER`. It has one request in flight. So each broker's *first* forwarded request after the loss waits out `controller.socket.timeout.ms`, although a new controller has been there for seconds.

That also fits the takeovers of 10 to 20 s beside a cut-off broker. Each sound broker pays that wait once, at its own time, and a trip waited for its own broker's answer until the request's ten seconds were over, even when another broker
had got the wire tripped meanwhile. A debug log showed such a timeout two seconds after the trip had landed. **The wrong guess** was that a new worker spends a timeout on the cut-off broker. It leaves that one after a second.

## Can a sink go on without the controller?

Not with [kafka-4](kafka-4-forgotten-fence.md), [kafka-32](kafka-32-late-batch-in-a-new-topic.md) and a writer's own repeat closed. Say that a batch is in doubt, and a sink writes its messages again. The partition then forgets, and the old batch arrives.
The broker can refuse it only for some fact that has changed since it was sent, that outlives the partition's log, and that a plain append is checked against. A plain append is checked against the partition's producers, the cluster's
metadata and the broker's clock. The first is what was forgotten, the clock only shortens the race, and only the controller changes metadata. So the trip must land before the messages are written again.

| option | verdict |
| --- | --- |
| Go on at once, and trip in the background | The hole is open until the trip lands, and for good if the job is killed first |
| The same, only for a batch whose broker Kafka has dropped | That broker can come back and lead again. If the partition was emptied meanwhile, its replica starts afresh, and needs no move to forget |
| No trip if the batch is found in the new leader's log | Sound for a first attempt. But writers go on sending to a dead broker until they are stuck, so the batch in doubt is seldom there |
| A transactional guard in the request | The coordinator's refusal applies to the guard's partition alone |
| Send all trips through one broker, so that the others have no stale connection | Any other client's request makes one, and a connection that cannot be set up still costs ten seconds |
| **Also ask the controllers themselves, and other brokers** | Chosen |

## The fix

A request that its broker has not answered in half a second also goes to up to three other brokers, and to each controller that the brokers' settings list (`client/controllers.rs`). Controllers take such requests from clients, under the same ACLs.
A controller is first asked for its cluster's id, since an address such as `localhost:9093` may lead elsewhere from a worker. A login comes even earlier, so a client that has credentials and no TLS asks no controller.

**Safety is untouched,** because the answer to that request never counted. A trip counts only once each partition's leader shows the new partitions, as before. The request names a total, so carrying it out twice trips no further wire.

A write to a sound broker is also no longer given up because *another* broker has left. Only a transaction's write can be stuck for that reason, and for the default sink it cost a needless trip.

These ran on four crowded cores, three times each, with three brokers that were controllers too. "Before" is 9043e4ce.

| output waited, s | before | after |
| --- | --- | --- |
| The controllers' leader is cut off from the other brokers (`cut_off_broker.py`) | 8.8, 13.2, 20.5 | 12.8, 8.6, 11.0 |
| The worst of the six takeovers that follow | **31.2, 30.8, 20.7** | 3.4, 1.8, 1.8 |
| The same beside a broker that did not lead them, one run | 6.7 | 1.4 |
| The leader loses power (`lost_controller.py`) | 7.8, 9.5, **39.3** | 9.9, 9.3, 9.1 |

The loss of the broker shows the bug only if a write to it is left in doubt. A later takeover showed it each time. The runs "after" asked the controllers, and not yet other brokers.

**What is left.** Managed services keep their controllers from clients, and a controller's listener may want other credentials. There the wait is as it was: 37.7 s in both runs of `cut_off_broker.py hidden`, which is expected to fail.
`controller.socket.timeout.ms=3000` mends that. The trip's 40 ms also stay on a takeover's way. ZooKeeper, and controllers behind TLS, were not tried.

**A second attempt** has that wait begin sooner, since by the argument above it cannot be skipped. A worker whose write has had no answer for a second gives three brokers an empty request to pass on, which starts their 30 s.
In one run of `cut_off_broker.py hidden` on crowded cores, the loss cost 9.2 s, and a takeover just after it 20.8 s, until 33 s after the cut. The next five took at most 2.4 s. So the script still fails.

**Test.** `late::a_takeover_and_a_repeat_trip_their_wires_while_the_brokers_pass_nothing_on_to_the_controller`, which also has the late batch refused afterwards. The two scripts need root, and `make test` does not run them.
