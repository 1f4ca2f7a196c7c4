# brokers-8: an added partition's punctual records were late

**Found by** the test of Kafka with real brokers, at dd40b911.

**Showed.** 65 of 1,529 records missed their windows.

**Cause.** Partitions were looked for every five seconds, and the watermark moved on meanwhile.

**Fix.** A timed source takes a batch only once that partition's leader has said, since the fetch, that there is no further partition (`worker/source/growth.rs`). If there is one, it is added first.

**Turned down.** Naming the next partition in each fetch, since a broker answers a fetch at once if any part of it is an error. Metadata, whose size grows with the topic.

**Cost.** A small request after each fetch, at most every 10 ms for each broker and topic, and its round trip in latency. That was not measured. A task with no busy partition holds no watermark back. So at each addition the others pause until the job's consumer group has an offset for the new partition, for a minute at most, and then 1.5 s more. Without the right to that group only the 1.5 s are left. A task that has just started is not idle until it has looked for its partitions.

**Test.** `test_the_watermark_waits_for_an_added_partition` and the next, in `python/tests/test_kafka_changes.py`.
