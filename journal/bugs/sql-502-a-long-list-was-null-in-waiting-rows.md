# sql-502: a long `IN` list that was edited was null in every row of a join

**Found by** a test of SQL jobs on the real programs, at f3504233.

**Showed.** Alerts came for 2 payments of 21.

**Cause.** A column of over 200 nodes was computed once, before the join, under a hash of its text.

**Fix.** Its definition is kept, and it is computed again after each sort and join.

**Cost.** One more stage after each of those, in jobs with such a column.

**Test.** `test_a_large_column_is_computed_again_after_a_join`, in `python/tests/test_sql_upgrades.py`.
