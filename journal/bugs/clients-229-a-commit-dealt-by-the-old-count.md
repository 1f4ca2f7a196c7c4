# clients-229: a transaction was dealt by the partitions of a deleted topic

**Found by** the test of the fixes to the Kafka connector.

**Showed.** An output was created again with more partitions under a running transactional sink. Up to 16 of 20 keys then lay in two partitions.

**Cause.** A write that is tried again goes by the topic's name, and the topic was checked only before that and after the commit.

**Fix.** It is also checked between the last write and the commit. That check asks a leader which has taken the write, unless the sink wrote there within the last second and the offsets have gone on rising. The default sink asks before it lists a partition.

**Cost.** A request for metadata in a commit after a quiet second. Asking in every commit was turned down, since the answer grows with the job's topics.

**Tests.** `a_transaction_that_reaches_a_topic_with_other_partitions_is_not_committed` and the next, in `tarn-connectors/tests/kafka/output.rs`.
