# services-502: twenty-four views that each add a check to a flag use up all memory before the job starts

**Found by** a check of what Tarn assumes of other systems, at f3504233.

**Promise.** docs/sql.md: views, `AND` and `OR` are supported, and what is not is "refused with its line and column before anything starts".

**Trigger.** Each view has `cents / 100 > N OR flagged AS flagged`. The file has 28 lines.

**Expected** one alert. **Got** "memory allocation failed" under a cap of 4 GB. The cost doubles with each view: 0.5 s for 12, 5 s for 15, over 12 s for 18. Sixteen nested brackets in one `WHERE` do the same.

**Repeats** 3 of 3. The control writes `flagged OR cents / 100 > N`, and ends in a second.

**Cause.** DataFusion's expressions are trees, which share no part. `logical` puts a right side that may fail into its `CASE` twice (tarn-sql/src/expression/mod.rs:302). `size` counts it once, so the limit at line 70 never applies.

**Fix.** `expression/guarded.rs` evaluates the right side once, on the rows that the left has not decided.

**Left.** `substring` with a start that is no constant still copies its text three times. Nine nested calls took 5 s.

**Test.** `test_views_that_each_add_a_check_to_a_flag_are_planned_in_little_memory` in `python/tests/test_sql_values.py`.
