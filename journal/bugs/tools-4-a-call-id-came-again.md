# tools-4: after a restore, a new record got another's call id

**Found by** the test of savepoints and backups, at dd40b911.

**Showed.** A payment got the receipt of the one that had had its offset, and was never charged.

**Cause.** A message's lineage was its stream, partition and offset.

**Fix.** Its timestamp, key and value go in too. That also covers a Kafka partition that was cut back.

**Turned down.** A word that the embedded log draws at each opening. It would do nothing for Kafka.

**Cost.** A source that leads to a lookup hashes each message. Ids change once, for input that both an earlier release and this one read. Calls that wait keep theirs.

**Test.** `another_message_at_the_same_offset_has_another_id` in `tarn/tests/jobs/call_ids.rs`.
