# brokers-9: a leader that had compacted less was taken for another log

**Found by** the test of Kafka with real brokers, at dd40b911.

**Showed.** A rolling restart failed a job that was working through a compacted topic.

**Cause.** A reader expected no message between its last one and its position. There may be one that only the former leader had removed.

**Fix.** A landmark says whether a gap followed its message. If so, only that message is compared.

**Cost.** A byte in each position.

**Test.** `a_message_that_only_the_former_leader_had_compacted_...` in `tarn-connectors/tests/kafka/losses.rs`.
