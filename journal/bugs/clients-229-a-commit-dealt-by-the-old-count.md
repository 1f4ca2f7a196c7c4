# clients-229: a transaction was dealt by the partitions of a deleted topic

**Found by** the test of the fixes to the Kafka connector.

**Showed.** An output was created again with more partitions under a running transactional sink. Up to 16 of 20 keys then lay in two partitions.

**Cause.** A write that is tried again goes by the topic's name, and the topic was checked only before that and after the commit.

**Fix.** It is also checked between the last write and the commit.

**Cost.** None, since that check asks no broker. A sink that wrote nothing while the topic was gone may not have heard of it yet, so stop the job first.

**Test.** `a_transaction_that_reaches_a_topic_with_other_partitions_is_not_committed` in `tarn-connectors/tests/kafka/output.rs`.
