# brokers-8: an added partition's punctual records were late

**Found by** the test of Kafka with real brokers, at dd40b911.

**Showed.** 65 of 1,529 records missed their windows.

**Cause.** Partitions were looked for every five seconds, and the watermark moved on meanwhile.

**Fix.** A timed source takes a batch only once that partition's leader has said, since the fetch, that there is no further partition (`worker/source/growth.rs`). If there is one, it is added first.

**Turned down.** Naming the next partition in each fetch, since a broker answers a fetch at once if any part of it is an error. Metadata, whose size grows with the topic.

**Cost.** A small request after each fetch, at most every 10 ms for each broker and topic, and its round trip in latency. That was not measured. A task with no busy partition holds no watermark back. So at each addition the others pause until the job's consumer group has an offset for the new partition, for a minute at most, and then 1.5 s more. Without the right to that group only the 1.5 s are left. A task that has just started is not idle until it has looked for its partitions.

**A second fix.** A task with no partition was idle until it had found where a new one starts. After a restart nothing waited for it, and that can take long if the partition has no leader.
Now a task is not idle from its start until it has listed its partitions, nor while it has listed one that it has not begun. And if the group has shown nothing, the others wait a `silence` longer, in which a paused task wakes or is replaced.
A source that is loaded first is left as it was, since its stream may be gone once it has handed event time on.

**What is left.** A task that has not *seen* the addition is still idle. The others wait for it, unless it alone cannot reach Kafka for longer than they do, or one of them starts anew in the half second before it looks, and so knows of no addition.
Making each start wait would cost every takeover 1.5 s. Letting an idle task's word expire after a second was not built: among hundreds of such tasks and a slow broker, one would always hold the watermark.

**Test.** `test_the_watermark_waits_for_an_added_partition` and the next two, in `python/tests/test_kafka_changes.py`.
