# sql-515: a second join of one table started empty, and dropped every row

**Found by** a test of SQL jobs on the real programs, at f3504233.

**Showed.** Two transfers of six came out. Python had the same bug, and gave `None`.

**Cause.** A table's own sources were taken to be those that do not reach the other side. But the table reaches that side through the first join.

**Fix.** Only the sources whose records the other side passes on are left out. Plans say whether their lists were made so, or else an unchanged job from f3504233 would be refused.

**Cost.** None.

**Test.** `a_second_join_of_a_table_that_has_been_read_is_refused`, in `crates/tarn/tests/waiting.rs`, and `test_a_second_join_of_one_table_needs_that_read_again`, in `python/tests/test_sql_upgrades.py`.
