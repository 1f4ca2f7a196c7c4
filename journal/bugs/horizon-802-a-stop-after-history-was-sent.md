# horizon-802: a stop spoils the features of history whose sending has ended

It is open. The code from before [the horizon](../horizon.md) has it too.

**Found by** stops of a Python job in a catch-up, at 8794b0a4 or just before.

**Showed.** Payments of 20 days were sent to a running job with a timed source, in eight skewed partitions. The job was stopped five seconds after `tarn send` had returned, and started again. Of 60,000 counts, 929 were wrong.
With a stop after two seconds, 3,526 of 30,000 were wrong. With no stop 14 were, which is the known edge of a merge. None was wrong if the payments had been sent before the start.

**Cause.** While a merge's cause is `History`, `tarn/src/backlog/reading.rs` has no horizon and no pause. So quiet partitions are read to their ends, and wait in lanes. Those records do not count for `read_to_us`.
A stop at any later time of that catch-up reads only to the horizon, and then lets them all go.

**The likely fix.** None is cheap. To count those records would have the stop read the whole backlog, as in [horizon-801](horizon-801-a-stop-reads-the-whole-backlog.md).

**Test.** None yet, since the stop must come while a part is unread. The steps are above.
