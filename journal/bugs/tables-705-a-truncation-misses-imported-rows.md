# tables-705: a truncation misses imported rows

This bug is open.

**Found by** a test of `tarn run` with messages that were made by hand.

**Showed.** A join got two rows from `--import`, and one of them was then updated. A truncation deleted only that one. The manual lists this among Debezium's limits, but the job gives no warning.

**Cause.** A truncation becomes one deletion for each key that the stage `NAME-rows` has (`Table::truncate` in `format/debezium/table.rs`). An import fills only the join.

**Likely fix.** Stop at a truncation if an import has filled one of the source's tables, or pass the truncation on to those tables.

**Test.** `test_a_truncation_reaches_imported_rows` in `python/tests/test_known_issues_tables_7.py`, which is expected to fail.
