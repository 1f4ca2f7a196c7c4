# time-706: in a backfill, what a timer by the clock gives is late

It came with [the backfill's one queue](../backfill-moments.md), but for a lesser form.

**Found by** random backfills of waits and timers that looked for late records, at 28064712. Twenty of 80 had some, and each of those had a timer by the clock.

**Showed.** A Python job set a timer of ten minutes for each of 2,000 orders, and counted the reminders by the minute behind a `key_by`. About 500 were late and missing from their windows, and the backfill reported success.
With one task 274 were, and 33 with no `key_by`. None was late with event-time timers, with f3504233, or in a smaller live run. With `--clock-step 1s`, two random jobs had late records in f3504233 too.
[The manual](../../docs/backfills.md) says that "no record is late, unless the job itself dates it further back than the lag".

**Cause.** Such a record gets the time of the record that set the timer, or the stage's watermark if that is later (`dated` in `tarn/src/operators/stateful.rs`). Timers by the clock fire as a step begins, and the stage follows the step's watermark only at its end.
So the date is the watermark of the task's previous step, which in a backfill may be minutes or hours old. A later task goes by its own moments, and has passed it. In a live job no later task's watermark can be ahead of this stage's.

**Fix.** `pass_timers` takes a step that only moves the watermark before the one that fires a timer by the clock.

**Test.** `test_what_a_timer_by_the_clock_gives_is_not_late_in_a_backfill` in [`test_moments.py`](../../python/tests/test_moments.py).
