# services-502: twenty-four views that each add a check to a flag use up all memory before the job starts

**This bug is open.** **Found by** a check of what Tarn assumes of other systems, at f3504233.

**Promise.** docs/sql.md: views, `AND` and `OR` are supported, and what is not is "refused with its line and column before anything starts".

**Trigger.** Each view has `cents / 100 > N OR flagged AS flagged`. The file has 28 lines.

**Expected** one alert. **Got** "memory allocation failed" under a cap of 4 GB. The cost doubles with each view: 0.5 s for 12, 5 s for 15, over 12 s for 18. Sixteen nested brackets in one `WHERE` do the same.

**Repeats** 3 of 3. The control writes `flagged OR cents / 100 > N`, and ends in a second.

**Cause.** DataFusion's expressions are trees, which share no part. `logical` puts a right side that may fail into its `CASE` twice (tarn-sql/src/expression/mod.rs:302). `size` counts it once, so the limit at line 70 never applies.

**The likely fix.** Evaluate the right side once, on the rows that the left has not decided. Count the size of what is built, and not of what was written.

**Elsewhere.** `substring` with a start that is no constant copies its text three times (functions.rs:272). Nine nested calls took 5 s.

**Test.** In `test_known_issues_limits.py`, which runs only with `HEAVY_TESTS=1`.
