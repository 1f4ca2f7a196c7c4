# sql-520: each reader of a sample got other rows

**Found by** a test of SQL jobs on the real programs, at f3504233.

**Showed.** About 500 of 1,000 ids were in only one branch of a union.

**Cause.** A `WHERE` with `random()` or `now()` stayed among the conditions that each reader compiles.

**Fix.** It is applied where it is written.

**Cost.** One more stage.

**Test.** `test_all_readers_of_a_sample_get_the_same_rows`, in `python/tests/test_sql.py`.
