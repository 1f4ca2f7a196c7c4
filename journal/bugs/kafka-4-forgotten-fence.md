# kafka-4: a replaced worker's batch was accepted once its partition had forgotten the fence

**Ended** by [tripwires](../tripwires.md), which replaced the clearance. The rest of this page is how things stood before. Its argument holds for a *batch*, and overlooked that a broker can refuse a whole *request*.

**Showed.** A writer was paused and replaced, the partition was emptied, and its broker restarted. The writer woke, and a reader got its batch a second time.
On a topic that the user made, the same could follow a pause of half a day.

**Cause.** A restarted broker forgets the producers of an empty partition. Only a lease of an hour and a limit on timestamps stood in the way. The limit was
an hour whatever the retention, had no effect under `LogAppendTime`, and was not on users' topics at all.

**Fix.** Each attempt to send a batch needs a *clearance*: a sign, from the last three seconds, that the fence has not been both set and deleted (`append/clearance.rs`).
The sign is the partition's own if possible, so a failed broker of the bookmarks holds up no busy partition. The clock is read again once the connection is open. A
connection outlives neither a restart nor `connections.max.idle.ms`, so a later pause does no harm, whatever the topic's retention and timestamps. Only if the
brokers forget sooner than twice that limit must a topic refuse old timestamps, and one that does not is refused. Outputs that Tarn creates now have `CreateTime`.

**What is left.** A batch can be held up after that last look, by a pause or by the network, for as long as `connections.max.idle.ms`. If its partition is emptied
meanwhile, and then gets a *fresh replica* that leads on the very broker that the batch is going to, the batch is accepted. A move to another of the broker's folders makes one, and so does a
reassignment away and back. By reading, a writer that wakes then may add further batches until its next bookmark is refused.

A probe held a fenced producer's second batch on an open connection, and sent it after each of these. Kafka 3.8.1, 3.9.1, 4.0.0, 4.1.0, 4.2.0 and 4.3.0 answered alike.

| the partition was | the batch was |
| --- | --- |
| Only emptied, or only reassigned away and back | Refused for its epoch |
| Emptied, by `DeleteRecords` or by retention, and then reassigned so | **Accepted**, though its sequence was not 0 |
| The same, with a new marker written between the two | Refused for its epoch |
| The same, on a topic that refuses timestamps over 3 s old | Refused for its timestamp |
| The same, and the batch was transactional | Refused for its epoch |
| Deleted and created again | **Accepted**: see [kafka-32](kafka-32-late-batch-in-a-new-topic.md) |

No plain append can close that on every topic. A write names no leader epoch and no offset, and a fresh replica knows only what is left of the log. So the broker gets the same
request, in the same state, as from a writer that was never replaced. Each of the three ways to a refusal falls short, and none was built:

- *A new marker* must come between the deletion and the late batch. Nothing tells the successor of a deletion, so polling would only shorten the race, and a stopped job has nobody to poll.
- *A limit on timestamps* helps only if it is shorter than a deletion and a move, which is seconds. It binds all of a topic's producers, does nothing under `LogAppendTime`, and stops output if the brokers' clocks
  differ by as much. To demand it would refuse topics that the documents offer. The hour that Tarn gives its own outputs is too long to help here.
  A minute instead would cut the ten in which a batch can arrive to one, and leave the bug. It would also refuse what other producers had held back for a minute, so that choice is the topic's owner's.
- *A transaction* is what `sink=transactional` has, at [its cost](../idempotent-sink.md).

**Test.** `a_zombie_stays_fenced_when_its_partition_is_emptied_and_the_broker_restarts`, on a user's topic with `LogAppendTime`.
In `late::known_issues`, `a_late_batch_is_refused_by_a_fresh_replica_of_an_emptied_partition` has a proxy hold the real sink's batch, and is expected to fail.

**Cost.** A partition that has not been written for three seconds costs a fetch before its next batch. Output waits while brokers take longer than that to answer. Not measured.

**Checked.** A review ran the reproducer and read the clearance, and found nothing.

**Checked.** A review of what is left ran the probe again on 4.0.0, with the same answers, and found no other field of a write that a fresh replica could refuse it by. The guarantees name both cases as open bugs.
