# edits-806: a column can be used too soon behind a session, or a join with an idle table

**Found by** a reading of the code and a test of SQL jobs on the real programs, at 6965e4c3.

**Showed.** Three versions of a rule over sessions had `HAVING count(*) > 3`, then that `OR sum(id) > 3`, and then the sum alone. A session that had begun under the first was still open at the third, which was accepted. That session was never written. [The manual](../../docs/sql.md#changing-a-job) says that such an upgrade is refused.
A pair of an interval join was lost in the same way. Its other table was idle and had a lag of an hour, which held the join's watermark back. ab14c33d has no such check.

**Cause.** `crates/tarn-sql/src/plan/windows.rs` takes a session to last for twice its gap. `watermark_us` in `crates/tarn-sql/src/succession/gaps.rs` leaves idle partitions out, though [they keep their lag](../../docs/time-and-tables.md#idle-partitions).

**Fix.** An idle table counts by its lag. Nothing shows whether an old session is still open, so behind one the refusal stays until it is accepted, however much later that is.

**Test.** `test_a_new_aggregate_decides_nothing_while_a_session_from_before_it_is_open` in [`test_sql_later_upgrades.py`](../../python/tests/test_sql_later_upgrades.py).
