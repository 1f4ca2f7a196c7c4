# clients-201: a table's deletion took another column's value

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** With an index, a column of times or a folder `year=2026` beside `key` and `value`, a deleted key got that column's number as its limit.

**Cause.** An empty cell gives way to its field's default by being left out. For a bare number that left one other column, which was then taken for the value. And `value` counted as a deletion only when it stood alone.

**Fix.** `row/message.rs` decides what the column `value` is by what the job's type asks of the row. No column stands in for an empty one.

**Cost and limits.** A row that has `value` beside other columns may be decoded twice. It was not measured.

**Test.** `other_columns_do_not_change_what_the_column_value_stands_for`, and its twin in `test_backfill_exports.py`.
