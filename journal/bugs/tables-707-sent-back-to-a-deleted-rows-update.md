# tables-707: a source that is sent back stops at a deleted row's update

This bug is open.

**Found by** a test of `tarn run` with messages that were made by hand.

**Showed.** A row was inserted, updated with a large column left out, and deleted. The job then started from a savepoint, with a `--start-at` between the insert and the update.
It failed, since it had "no earlier row with this key". f3504233 passes that update as a repeat. The manual's reasons for this stop do not include it.

**Cause.** A message that is read again makes its key start afresh (`has_read` in `format/debezium/table.rs`), so the update is applied to a key that has no row. By reading the code, a key that still has a row fills the column from that later row, which gives a timed source a wrong version.

**Likely fix.** If a message that is read again cannot be filled in, leave its key as it is until the next whole row. At least add the case to the manual.

**Test.** `test_a_source_that_is_sent_back_…` in `python/tests/test_known_issues_tables_7.py`, which is expected to fail.
