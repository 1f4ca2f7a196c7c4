# clients-804: a large column is filled in from another with a like name

**Found by** a test with the real connector, PostgreSQL and Kafka, at ab14c33d.

**Showed.** A table had the columns `_body` and `body`, as after a migration that keeps the old column, and the job read `body`. An update of a third column gave the job the text of `_body` as its `body`.
Where `_body` was null, the job got `__debezium_unavailable_value`. Nothing warned. With the name `old_body`, both rows were right.

**Cause.** `Columns::fill` in `format/debezium/columns.rs` takes the first of the last row's columns whose name is any spelling of the one that was left out. Both are kept, since both are spellings of the job's field.

**Fix.** The very name counts first. Another spelling counts only if it is not itself one of the row's columns.

**Test.** `test_a_large_column_is_filled_in_from_…` in `python/tests/test_debezium_rows.py`.

**Cost.** None.
