# record-301: a source that could take no step stayed idle

**Found by** the check of clients' requests at 3acd9cf2.

**Showed.** An idle partition had punctual records while its worker's disk was full. Between 83 and 285 of them were late.

**Cause.** Only a step takes idleness back, and the worker went on reporting the old watermark.

**Fix.** A source with `idle_after` does not count as idle from when anything keeps it from stepping until it has looked at its partitions again.

**Two more ways** to be kept from stepping were found by the same check at 52b77b7e. A source that waited for its turn behind slow stages had up to 360 late records (record-402), and so it was with one that stood still for a trade while etcd was away (record-403).
Now a standstill counts too.

**record-402.** At first a wait of 200 ms for a turn was made to count, and that ended it. But on workers that were 90% busy with a slow stage, some source then always lacked a turn, and 0 to 8 windows closed in 40 s, against 108 (fixes-801). So it was undone.
Now a source's readers are asked each time that its worker reports it, whether or not it has a turn. It is not idle if any partition that its last step found idle would not be found so now.
A quiet source has nothing unread, so windows go on closing. This only takes idleness back and is not logged, so no replay changes.

The first plan was to ask whether *any* partition has something unread. But a history that has handed event time on counts as idle while it goes on, and so does a source that is not timed. Either would then have held the live source's watermark back whenever it had a record.
Asking for unread batches alone would also miss a batch that waits for its count of partitions, or was dropped for want of memory, and a store that has fallen silent.

**What was left of record-402** was a record that its worker had not fetched yet. The cure is to know *as of when* a partition was idle, and to let the watermark pass only what was fetched before then.
The first plan put that time in reports and ticks. But [record-2's delay](record-2-idle-through-an-outage.md) is the same rule with no message: idleness lasts for a set time, and every source's watermark waits for longer. It had four holes.

| hole | now |
| --- | --- |
| The embedded log had no delay at all | It has the same |
| Idleness lasted a second from an answer's *arrival*, and a paused worker finds old answers in its sockets | It lasts 1.5 s from the *question*. Two long polls fit in that with half a second to spare |
| A step looked at its partitions, and released its own watermark by a later reading of the clock | One reading, before it looks |
| A new primary's watermark is not delayed | After any takeover, a partition is idle only by a question that was asked since |

A watermark counts only once every worker has reported its step's tick, and a report says whether the lease has ended. So the protocol is unchanged, and the simulator, whose sources have no readers, has nothing to add.
What it rests on is that a worker hears of a tick within 250 ms of the others. One that does not is about to be evicted, and its watermark could slip through only if the idle partition's worker fell silent in the same moment.

The test stops the thread that fetches, with `ptrace`, while the event loop goes on reporting. Before this change the record was late in three runs of three.

**Cost.** Windows wait meanwhile, even if the partition is still quiet. With `idle_after` they always wait 1.8 s, where it was 1.3 s on Kafka and nothing on the embedded log, and up to a second more after a takeover.

**Tests** are in `python/tests/test_idleness.py`. record-403 has none.
