# sql-512: an inner join's condition was moved in front of its guard

**Found by** a test of SQL jobs on the real programs, at f3504233.

**Showed.** `r.items BETWEEN 1 AND o.items AND o.cents / o.items > 100` stopped the job with a division by zero.

**Cause.** Every condition on one side was applied before the join.

**Fix.** One that may fail is applied after the join, unless all before it are on its own side, or it guards a key. The join's definition is hashed as before.

**Cost.** The join keeps the rows that such a condition would have spared it. Any arithmetic may fail.

**Test.** `test_an_inner_joins_condition_is_not_moved_before_its_guard`, in `python/tests/test_sql.py`.
