# brokers-8: an added partition's punctual records were late

**Found by** the test of Kafka with real brokers, at dd40b911.

**Showed.** 65 of 1,529 records missed their windows.

**Cause.** Partitions were looked for every five seconds, and the watermark moved on meanwhile.

**Fix.** A timed source takes a batch only once that partition's leader has said, since the fetch, that there is no further partition (`tarn-worker/src/source/growth.rs`). If there is one, it is added first.

**Turned down.** Naming the next partition in each fetch, since a broker answers a fetch at once if any part of it is an error. Metadata, whose size grows with the topic.

**Cost.** A small request after each fetch, at most every 10 ms for each broker and topic, and its round trip in latency. That was not measured. A task with no busy partition holds no watermark back. So at each addition the others pause until the job's consumer group has an offset for the new partition, for a minute at most, and then 1.5 s more. Without the right to that group only the 1.5 s are left. A task that has just started is not idle until it has looked for its partitions.

**What was left** is known only from reading: a task with no partition could be idle for a moment before it has found a new one, if the job was down at the addition, or may not use its group.
A first fix was built, and undone because no test failed without it. It kept a task from being idle until it had begun every partition that it had listed, and had the others wait a `silence` longer without the group.

| tried on the code without that fix | outcome |
| --- | --- |
| The partition is added while the job is down, and its only broker is away at the start | Nothing is late. An added partition begins at offset 0, with no question to its leader |
| The same, and a proxy keeps the task from beginning it for two seconds after the other task has read on. The job had been killed after a checkpoint, or stopped, or the idle task had been taken over since the checkpoint | Nothing is late. A new primary is not idle until it takes a step, and one with no partition has no reason for any |
| The group has a member and so takes no offsets, and the task is paused for four seconds | Nothing is late |

So a replay of an idle step would have to win a race, and no test has brought that about.

**That race is now closed** where [idleness is reported](record-301-a-held-source-stayed-idle.md). A timed source, with or without `idle_after`, is not idle until it has looked for its partitions, nor from when it has found one until a step has begun it (`tarn-worker/src/source/found.rs`).
Its unit test goes through each of those states. There is still no test of the race itself.

**A job that may not use its group** still gave a task only the 1.5 s in which to find its partition. Now a task's idleness is a lease: it lasts 1.5 s from when the task last *asked* and was told of no new partition, and it asks twice a second.
The other tasks read on 1.5 s after they have seen the partition, and their watermark counts only once this task has reported a later tick. By then its lease has ended, however slow its broker is.
Like the first fix, this takes a broker's word on whether a partition exists. The wait for the group's offsets stays, since it also covers a broker that hears of the partition late. The lease has a unit test in `growth.rs`.

**Test.** `test_the_watermark_waits_for_an_added_partition` and the next, in `python/tests/test_kafka_changes.py`.
