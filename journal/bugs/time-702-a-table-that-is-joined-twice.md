# time-702: in a backfill, a table that is joined before a wait shows its future after it

**Found by** random backfills of waits and timed tables, which were checked against plain Python, at 28064712.

**Showed.** Payments met a timed table, passed a sort with a lag of a minute, and met the same table again. In the second join all 100 got a row from their future, by up to 55 s, and the backfill reported success. In f3504233 it was up to 33 minutes.
Windows, `rolling` and broadcast state did the same. No row was wrong when the second join had a source of its own.
[The manual](../../docs/backfills.md) says that "each record meets it as it was at the record's time", or else the backfill is refused.

**Cause.** `Changes::new` in `tarn/src/backfill/tables.rs` holds back the frames of a table's senders, less those that send records too. It finds the latter with `up_to(records)`, which also goes through the first join's table. So the table's frames do not wait.
`vet` in `joins.rs` refuses senders that bring both, but it finds them with `up_to_barred`, which stops at tables. So it sees no conflict.

**Fix.** `vet` also refuses a join behind a wait whose table's sender feeds a join with no wait in the same task. It names `join_as_of`. To run such a job, the first join would need a task of its own.

**What is left.** The refusal is too wide (horizon-803). It also covers a join with no wait on another branch, which a tester found to be exact before. It should ask only about joins that the waiting records have passed.

**Test.** `test_a_backfill_that_joins_a_table_before_a_sort_does_not_meet_its_future_after_it` in [`test_moments.py`](../../python/tests/test_moments.py).
