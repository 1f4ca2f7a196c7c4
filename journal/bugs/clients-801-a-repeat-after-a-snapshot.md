# clients-801: after a snapshot, Kafka Connect's repeats take rows back again

**Found by** a test with the real connector, PostgreSQL and Kafka, at ab14c33d.

**Showed.** A customer was inserted and then blocked, and an incremental snapshot was taken. Kafka Connect was killed before it had stored its offset, and repeated all of that.
The job then gave the customer as not blocked in 324 of 1,559 answers, and in 272 of 1,964 in a second run, with no warning. The table ended right. With the same kill and no snapshot, none of 2,284 answers was wrong.
[The manual](../../docs/debezium.md#what-each-change-does) promises that such repeats give nothing. This is [clients-504](clients-504-a-snapshot-erased-a-place.md) again.
With messages that were made by hand, the job also stopped, at the repeat of an update from before a large array was filled. Without the snapshot's row that repeat was dropped.

**Cause.** The fix of [tables-701](tables-701-a-retried-batch-took-a-row-back.md) has `Known::outdates` in `format/debezium/table.rs` apply any change that follows a snapshot's row in its partition. That change becomes the key's place, so every later repeat is applied too.

**Fix.** The place is set aside only if the snapshot's row has changed its key's row, as an old copy would. The oracle, which now repeats snapshots' rows, had found it too.

**Test.** `test_a_repeat_after_a_snapshot_…` in `python/tests/test_debezium_rows.py`.

**Cost.** A hash of each row, in untimed sources too. Its time was not measured.
