# One mistyped year emptied a backfill's savepoint

**Found by** the test of backfills at dd40b911.

**Showed.** Fifty cards had paid three days ago, and one other row was dated ten years ahead. The savepoint had none of the fifty.

**Cause.** That row moved the backfill's clock to the real present, so every key was found idle and removed.

**Fix.** A row from the far future does not move the clock. Features forget by [the read mark](edges-101-forgotten-by-the-clock.md), which in a backfill stays seven rows behind, so a few mistyped dates in the past do no harm either. Nor does it pass the next row of a source whose turn has not come.

**Cost.** A savepoint may have a few idle keys, which the live job removes.

**Test.** `test_rows_with_a_mistyped_year_make_a_backfill_forget_no_key`, in `python/tests/test_forgetting.py`.
