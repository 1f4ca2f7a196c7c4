# clients-804: a large column is filled in from another with a like name

This bug is open.

**Found by** a test with the real connector, PostgreSQL and Kafka, at ab14c33d.

**Showed.** A table had the columns `_body` and `body`, as after a migration that keeps the old column, and the job read `body`. An update of a third column gave the job the text of `_body` as its `body`.
Where `_body` was null, the job got `__debezium_unavailable_value`. Nothing warned. With the name `old_body`, both rows were right.

**Cause.** `Columns::fill` in `format/debezium/columns.rs` takes the first of the last row's columns whose name is any spelling of the one that was left out. Both are kept, since both are spellings of the job's field.

**Likely fix.** Look for the very name first, as `Row::column` does.

**Test.** `test_a_large_column_is_filled_in_from_…` in `python/tests/test_known_issues_clients_8.py`, which is expected to fail.
