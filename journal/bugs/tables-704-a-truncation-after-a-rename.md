# tables-704: a truncation misses the rows from before a rename

This bug is open.

**Found by** a test with the real connector, PostgreSQL and Kafka.

**Showed.** A table was renamed, and a `RegexRouter` kept its topic. After `TRUNCATE`, the job still had the row from before the rename. Without the rename the row went.
f3504233 deletes it either way. By reading the code, the same follows from a new schema, or from a new `topic.prefix` that is routed to the old topic.

**Cause.** `Commit::of` in `format/debezium/commit.rs` knows a table by a hash of its connector's, schema's and own names. So a renamed table looks just like a second one in the same topic.

**Likely fix.** The messages cannot tell the two cases apart. Let a job say that its topic has several tables, and otherwise stop at a truncation that would spare rows of another name.

**Test.** `test_a_truncation_reaches_the_rows_from_before_…` in `python/tests/test_known_issues_tables_7.py`, which is expected to fail.
