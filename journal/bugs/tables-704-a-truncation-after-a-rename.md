# tables-704: a truncation misses the rows from before a rename

**Found by** a test with the real connector, PostgreSQL and Kafka.

**Showed.** A table was renamed, and a `RegexRouter` kept its topic. After `TRUNCATE`, the job still had the row from before the rename. Without the rename the row went.
f3504233 deletes it either way. By reading the code, the same follows from a new schema, or from a new `topic.prefix` that is routed to the old topic.

**Cause.** `Commit::of` in `format/debezium/commit.rs` knows a table by a hash of its connector's, schema's and own names. So a renamed table looks just like a second one in the same topic.

**Fix.** The messages cannot tell the two cases apart, so the job [stops and asks](../routed-topics.md), unless it has said which it is.

**Tests.** The oracle, which now renames tables, `a_truncation_that_meets_another_name_…` in `crates/tarn/tests/jobs/debezium.rs`, and `test_a_job_that_a_truncation_has_stopped_…` in `python/tests/test_debezium_tables.py`.

**Cost.** One option, for a routed topic with truncations.
