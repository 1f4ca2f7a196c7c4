# kafka-36: sinks swamped a slow broker with fetches, and were then opened again for its slowness

[Tripwires](../tripwires.md) have since replaced the clearances, and with them the turns and the warning that this page describes.

**Showed.** In [wide-4](wide-4-slow-fencing.md)'s job, with no fault and on very crowded cores, sinks failed 525 times in 135 s. 421 of those were *Kafka is too slow to confirm that this
sink may write*. Each failure means an open, which puts a marker in every partition that the sink has listed. Nothing was doubled.

**Cause.** It came with [kafka-4](kafka-4-forgotten-fence.md)'s clearance, which needs an answer within three seconds. Every quiet partition of every sink fetched at once, and again
whenever its answer was late, so a queue of over three seconds at the broker kept itself full. After 30 s of late answers, to fetches or to bookmarks, the sink gave up, and its open asked for more still.

**Fix.** A process has at most 32 of those fetches at one broker, and the three seconds begin when a fetch has its turn. A batch waits for as long as Kafka answers at all and its lease
lasts, and after 30 s the status says so. The wait for its first clearance is not taken from the time for which it is tried. What clears a batch, and for how long, is unchanged.

**Test.** Both in the Kafka suite's `slow.rs`, through a proxy that holds answers back. Without the fix, both fail with the words above. In the first, 16 sinks write 32 partitions each, and fetches
are served one at a time in 20 ms. In the second, every answer takes 3.1 s: nothing may be written, and all must be once the broker is prompt.

**Cost.** A worker clears at most 32 quiet partitions of one broker in a round trip. One that gets another leader while it waits for a turn may notice that 5 s late. Not measured.

**Left.** Output still waits while *every* answer takes over three seconds, as [the documents](../../docs/kafka.md#how-long-the-fence-lasts) say. And wide-4's job still has its sinks opened again, because of
[kafka-37](kafka-37-batches-swamp-a-slow-broker.md). It has not been shown to finish sooner.

**Checked.** A review found that even 32 fetches can keep each other late, which is [kafka-38](kafka-38-clearances-late-by-their-own-queue.md). The rest was by reading. The fence is no weaker: every deadline
is still taken before its request is sent. Turns and the warning end with the futures that hold them. A takeover's first batch is cleared by its open, and queues only if that is three seconds old.
At a silent broker, sinks with many waiting batches give up much later than after 30 s, since the wait for a turn is not counted. An open would need that broker too, and a worker's eviction goes by `client/watch.rs`, not by its sinks.
