# tools-802: what a timer by the clock gives after a backfill's last row is dated at the end of time

The fix of [time-706](time-706-a-clock-timers-output-is-late.md) did not reach it.

**Found by** a test of that fix with backfills of a Python job, at ab14c33d.

**Showed.** A job set a timer of ten minutes for each of 200 orders, and counted the reminders by the minute. The 86 that were due after the last order came out in one window of the year 38,504. With no `key_by` before the window, 83 were late and in no window. Both backfills reported success.
With one more row after the last timer, all 200 are in their minutes. The test of time-706 only adds up the counts, so it passes.

**Cause.** Without `--save`, `BackfillTask::run` in `tarn/src/backfill/task.rs` takes a step with the watermark at `END_US`, and only then lets the clock run on. `dated` gives each timer's output that watermark.

**Fix.** In the last round the clock runs on, with the watermark at its lag behind, before the watermark goes to the end of time.

**Test.** `test_a_timer_by_the_clock_that_fires_after_the_last_row_is_dated_by_its_own_time` in [`test_starts_and_ends.py`](../../python/tests/test_starts_and_ends.py).
