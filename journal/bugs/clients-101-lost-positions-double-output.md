# clients-101: a rollback doubled output if the sinks' own topic had lost its end

**Found by** the test of clients and connectors at dd40b911.

**Showed.** After an unclean election of the bookmarks or the positions, five records came twice, with no warning.

**Cause.** Receipts show that the output has all that a position says, but not that it has no more.

**Fix.** If that topic has changed leaders since a sink's last record, the sink asks each output partition when its producer last wrote there, and reads those that may have more (`kafka/surplus.rs`). A batch or a commit that the record does not cover fails the job.
A partition forgets a producer after a day. So if the ledger shows that the last checkpoint is as old, the output since then is read, once for all sinks (`kafka/forgotten.rs`).

**Turned down.** Going on from what is found. The lost bookmarks also named the partitions and wires to fence.

**Cost.** Such an open needs a leader for every output partition. A job that has been down for a day reads its output since the checkpoint.

**By contract,** Kafka must keep what it has confirmed, and this check is only a help. It misses a loss on a lone Kafka 3 broker, whose leader epoch does not change. Checking at every open of a topic with one replica was built and undone: a takeover then waited for a silent remote tier, and a sink whose positions had been given up was refused.

It also misses one if the topic has lost *all* of a sink's records, and Kafka has forgotten its transactional id, after a week by default. The sink then has a new producer id, and nothing tells which batches were its own.

**Why that cannot be told.** Several sinks and jobs may write one topic. Take a sink that has lost all its records, and one that has never committed, beside another job whose id Kafka has forgotten too. Both find an empty partition of their own, and batches of an unknown producer in the output.
Only a name in each batch could part them. The default sink's header has none, and a transactional sink adds nothing to its messages.

**Test.** `a_sink_notices_that_its_own_topic_has_lost_its_end_...` in `tarn-connectors/tests/kafka/losses.rs`. `a_sink_that_has_lost_all_its_records_and_its_transactional_id_starts_afresh` pins the limit.
