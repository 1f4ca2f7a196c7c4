# sql-509: a new column of an as-of join's table stayed null for good

**Found by** a test of SQL jobs on the real programs, at f3504233.

**Showed.** A blocked card was not declined, after one hour or after ten.

**Cause.** A new field was passed as null in waiting rows, but a table's versions never leave.

**Fix.** The version that declares the column is refused, with the advice to read the table again. A later one could not tell that the column was new.

**Cost.** A column that nothing reads yet is refused too.

**Test.** `test_a_joined_table_is_read_again_for_a_new_column_and_no_row_is_lost`, in `python/tests/test_sql_upgrades.py`.
