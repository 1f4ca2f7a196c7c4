# sql-524: a changed range was null in every row that waited in a later join

**Found by** a test of SQL jobs on the real programs, at f3504233.

**Showed.** Alerts came for 2 payments of 12, after the discard that the refusal had advised.

**Cause.** The column's field goes by its meaning, and any new field was passed.

**Fix.** A field that [waiting rows lack](../waiting-rows.md) is followed forward, and may decide no condition, key or old column.

**Cost.** The edit takes two upgrades, or one more consent.

**Test.** `test_a_column_that_waiting_rows_lack_decides_nothing_unless_another_stands_in`, in `python/tests/test_sql_upgrades.py`.
