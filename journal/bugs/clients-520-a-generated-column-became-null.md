# clients-520: a generated column became null at the first update

**Found by** a test with the real connector and PostgreSQL.

**Showed.** `blocked` was true in the database, and `None` in the job.

**Cause.** PostgreSQL leaves such a column out of every change, and an absent column was read as a null.

**Fix.** One shard notes the first commit that had each wanted column, and the last that lacked it. The job stops if the second is the later.

**Test.** `a_column_that_goes_missing_or_a_key_that_moves_…` in `crates/tarn/tests/jobs/debezium.rs`.

**Cost.** Dropping a column that the job reads now stops it. A generated column that no message has ever had still looks like one that has yet to be added.
