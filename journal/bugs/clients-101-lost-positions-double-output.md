# clients-101: a rollback doubled output if the sinks' own topic had lost its end

**Found by** the test of clients and connectors at dd40b911.

**Showed.** After an unclean election of the bookmarks or the positions, five records came twice, with no warning.

**Cause.** Receipts show that the output has all that a position says, but not that it has no more.

**Fix.** If that topic has changed leaders since a sink's last record, the sink asks each output partition when its producer last wrote there, and reads those that may have more (`kafka/surplus.rs`). A batch or a commit that the record does not cover fails the job.

**Turned down.** Going on from what is found. The lost bookmarks also named the partitions and wires to fence.

**Cost.** Such an open needs a leader for every output partition. The loss is not noticed once Kafka has forgotten the producer, after a day by default, nor on a lone Kafka 3 broker, whose leader epoch does not change.

**Test.** `a_sink_notices_that_its_own_topic_has_lost_its_end_...` in `tarn-connectors/tests/kafka/losses.rs`.
