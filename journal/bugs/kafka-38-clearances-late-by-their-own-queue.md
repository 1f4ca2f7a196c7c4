# kafka-38: the fetches that clear batches could keep each other late until the lease ended

[Tripwires](../tripwires.md) have since replaced the clearances, and with them the turns and the warning that this page describes.

**Showed.** In the review of [kafka-36](kafka-36-clearances-swamp-a-slow-broker.md). One sink wrote 64 quiet partitions of a broker that served a fetch in 150 ms, one at a time. Its commit was not through after four minutes.

**Cause.** 32 fetches at once then queue for 4.8 s. Each answer was too late, and its fetch went straight back, so the queue never shrank. Many workers can do the same to a quicker broker.
Before kafka-36's fix the sink gave up after 30 s, which at least emptied the queue.

**Fix.** Each late answer doubles the turns that its batch takes for the next fetch, up to 8 of the 32. What clears a batch, and for how long, is unchanged.

**Test.** `fewer_fetches_go_at_once_if_their_own_queue_makes_them_late`, which is that case. It timed out without the fix, and passed 20 times of 20 with it, on crowded cores.

**Cost.** The batches that have waited through a slow spell are cleared as few as four at a time. Four partitions whose answers are always late, where it was 32, can delay a broker's other quiet ones. Not measured.

**Left.** Output still waits at a broker that needs over three seconds for four fetches from each worker, and the status says so.

**Checked.** An independent review, by reading, found no deadlock and no starvation. Only an answer that comes late doubles the turns. If fetches time out instead, the sink is opened again after 30 s, as before.

**Checked again,** by reading: a fetch's three seconds begin before it is sent, and the lease is looked at after every wait. A batch whose timestamp grows too old for its topic meanwhile only has its sink opened again.

**Ran later,** with real processes, at a broker that served a fetch in 40 ms, one at a time. After a takeover almost nothing came out until the broker was prompt again, so **Left** said too little.
That is [kafka-39](kafka-39-wasted-clearances.md), whose fix keeps the back-off for each broker and not for each batch. With `sink=transactional` the same fault made an input wait 48 s, once.
