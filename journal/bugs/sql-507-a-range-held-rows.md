# sql-507 and sql-518: a column with `RANGE` held rows, which an edit lost

**Found by** a test of SQL jobs on the real programs, at f3504233.

**Showed.** In a backlog, a discarded range lost 60,000 rows of 1,800,000. Two columns that were swapped lost 20,000 of 600,000, and spoilt 180,000 more.

**Cause.** The column's stage had a sorter of its own. When the sort before it reached a step's limit of timers inside an instant, the watermark stayed before that instant, and the rows waited again.

**Fix.** The stage releases all that it has in each step, and asserts that. A sort releases a key's peers together, so the frames are the same. Rows that f3504233 has left there go in the first step, even if the column is discarded.

**Cost.** None. Rows that f3504233 has left can still miss a column that the same upgrade moves or adds.

**Test.** `test_a_range_holds_no_row_when_a_steps_timers_end_inside_an_instant`, in `python/tests/test_sql_upgrades.py`.
