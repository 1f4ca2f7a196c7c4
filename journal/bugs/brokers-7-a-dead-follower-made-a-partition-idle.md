# brokers-7: a follower's death made a busy partition idle

**Found by** the test of Kafka with real brokers, at dd40b911.

**Showed.** 141 of 934 punctual records missed their windows.

**Cause.** Until Kafka drops the follower, the leader answers that there is nothing more, and that counted as quiet.

**Fix.** The reader of a source with `idle_after` asks for the log's end and the replicas in sync before it passes that on. After a second it says that the partition waits for its replicas.

**Turned down.** Asking for every source. Only `idle_after` draws a conclusion from silence.

**Cost.** For each quiet partition of such a source, a request every quarter of `idle_after`, or every two seconds if that is sooner.

**Test.** `a_partition_that_waits_for_a_follower_...` in `tarn-connectors/tests/kafka/replicas.rs`.
