# tables-707: a source that is sent back stops at a deleted row's update

**Found by** a test of `tarn run` with messages that were made by hand.

**Showed.** A row was inserted, updated with a large column left out, and deleted. The job then started from a savepoint, with a `--start-at` between the insert and the update.
It failed, since it had "no earlier row with this key". f3504233 passes that update as a repeat. The manual's reasons for this stop do not include it.

**Cause.** A message that is read again makes its key start afresh (`has_read` in `format/debezium/table.rs`), so the update is applied to a key that has no row. By reading the code, a key that still has a row fills the column from that later row, which gives a timed source a wrong version.

**Fix.** An update that is read again, and that would borrow from a later row or from none, leaves its key as it is. The message that gave the key its present row, or deleted it, is still to come.
A first form went by the offset alone. That would have dropped a new update for good, in a topic that has been made anew. So its place must prove it old too, and after a clock has been set back the job may still stop.

**Tests.** The oracle, which now sends the source back to the middle of its topic, and `test_a_source_that_is_sent_back_…` in `python/tests/test_debezium_tables.py`.

**Cost.** The job does not get those versions a second time.
