# A timer that kept setting itself in the past starved later ones

**Found by** reading the fix of operators-103, and then shown by a test.

**Showed.** One key's timer always set another for a time that had passed. No timer that was due after that time fired again, for any key of the task.

**Cause.** Timers fire strictly in the order in which they are due, and that one was always first.

**Fix.** Once a quarter of a step's timers have fired without coming to a later instant, those that are due by the latest instant are left to the next step.

**Cost.** Such timers then fire after some that are due later.

**Test.** `a_timer_that_keeps_setting_itself_in_the_past_starves_no_other`, in `crates/tarn/tests/jobs/punctuality.rs`.
