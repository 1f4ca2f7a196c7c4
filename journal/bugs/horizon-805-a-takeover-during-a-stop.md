# horizon-805: a takeover during a stop in a catch-up spoils the features behind a sort

It is open. The code from before [the horizon](../horizon.md) has it too.

**Found by** a kill during the stop of a Python job in a catch-up, at 8794b0a4 or just before.

**Showed.** A job sorted payments by card, or left joined them with an empty stream, and then counted them by shop. Its sources had `idle_after`. It began with a backlog of 20 days in eight skewed partitions, on two workers.
It was stopped after its first answers, and one worker was killed 0.7 s later. In all six runs, from 249 to 4,412 counts were wrong, most of them well before the stopping point.
None was wrong with the stop alone, with the kill alone behind the left join, or with both in a job that had no sort or join. Each of the last two was one run.

**Cause.** It is not known. One suspect is `release_marks` in `tarn/src/task/timekeeping.rs`. A second into a stop, it drops all marks once the task hears that all has been read, and a takeover may make that word stale.

**The likely fix.** It depends on the cause. First have `in_a_catch_up_that_is_stopped` crash tasks during its stop.

**Test.** None yet, since the kill must fall within the stop. The steps are above.
