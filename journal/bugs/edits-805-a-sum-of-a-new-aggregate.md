# edits-805: a new frame or window sums the nulls of a new aggregate or column

**Found by** a reading of the code and a test of a SQL job on the real programs, at 6965e4c3.

**Showed.** One upgrade added `sum(cents) AS spent` to an hourly view, and a rule that sums `spent` over two hours. The hour that was open had null. The rule gave null, null, 200 and 300, where the 200 should have been null or 300.
Likewise, a new window summed a table's new column behind a join in which older rows waited, and gave 100 for 200. [The manual](../../docs/sql.md#while-a-rule-fills) says that such a stage withholds whatever could lack the earlier rows. ab14c33d withholds nothing.

**Cause.** `Lack::end_us` in `crates/tarn-sql/src/succession/filling.rs` reads only the gaps of rows. The gaps of fields are dated too, but only the check of the next upgrade reads those.

**Fix.** What reads a field depends on that field's gap in each stage where it has waited.

**Test.** `test_a_new_frame_waits_for_the_new_aggregate_that_it_reads` in [`test_sql_later_upgrades.py`](../../python/tests/test_sql_later_upgrades.py).
