# clients-516: a large column was filled in with a value that it no longer had

**Found by** a test with the real connector and PostgreSQL.

**Showed.** After a short stop the job had a row that had never existed.

**Cause.** Compaction had removed the change that wrote the column.

**Fix.** A reader's landmark notes its last gap, and where the partition ended then. Whatever replaced a removed message lies before that end. Such a message takes no column from a row that is older than the gap. The landmark is logged with the step, so a replay sees the same.

**Test.** The oracle, `crates/tarn/tests/jobs/debezium_oracle.rs`. `test_a_large_column_is_not_filled_in_across_a_gap` in `python/tests/test_tombstones.py`.

**Cost.** A gap does not say whose messages it had, so any large column that is left out in that backlog is refused. Demanding `REPLICA IDENTITY FULL` of every compacted topic would have refused jobs that keep up, too. Offsets alone would have taken each marker of a transaction for a gap.
