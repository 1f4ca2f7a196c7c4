# kafka-37: very many batches at once swamp a slow broker, and their sinks are opened again

**Its cause is gone**, since batches that have failed together are now [looked for together](../tripwires.md#a-writers-own-repeat), and none goes again alone. `batches_that_a_broker_is_slow_to_answer_do_not_each_take_a_connection` and
`batches_whose_shared_request_timed_out_do_not_each_take_a_connection` pass. The job below has not been run again. The pump now [looks at a sink's lanes once](../pacing-commits.md) for all the answers that have come.

**Showed.** [wide-4](wide-4-slow-fencing.md)'s job has 512 sinks that each write 2,048 partitions of one broker, which the status warns against. With [kafka-36](kafka-36-clearances-swamp-a-slow-broker.md) fixed,
at a load of 260 on 32 cores, it made 204,000 retries in 204 s, and had up to 14,600 connections open. Its sinks failed 484 times: 368 with *was held up for too long*, and 115 with *no answer in 10s*.
The output's offsets, markers included, rose all along, to 913,822 for 2,097,152 records. It was not watched to its end.

**Cause,** by reading and from those counts. Nothing bounds the batches that a process has at one broker, here a quarter of a million. A shared request fails as a whole if it times out, or if any of its batches'
clearances ends before it has a connection. Each batch then goes again alone, on a connection of its own, and one that fails after 30 s has its sink opened again.

**Tried.** At most 1,024 batches at one broker, each with its turn from before its clearance until Kafka had it. In 178 s at a load of 200, that left 15 failures, 6,100 retries and 1,900 connections at a time.
But the offsets stood nearly still for 45 s. They had then reached 324,649, and were rising by 5,000 a second. Without the bound they had reached 738,234 by then, an unknown part of them markers.
A worker's one thread for stores was busy, mostly in the pump, which looks at all of a sink's lanes for each answer. A sink that waits also goes on writing bookmarks and asking for floors.
It is promising, and was left out because that standstill is not explained and no run was watched to its end.
