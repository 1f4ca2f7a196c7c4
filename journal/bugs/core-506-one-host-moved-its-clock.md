# core-506: one host's small jumps moved the clock that its stages read

**This bug is open.** **Found by** a test of the core under faults, with real processes and libfaketime, at f3504233.

**Showed.** One host of five started 0.8 s ahead, and jumped by 0.8 s more. Its stages read a time that was 1.5 s ahead, and after a takeover a key's clock went back by 1.45 s.

**Cause.** Each process followed its own machine through any change of up to a second, so such changes added up.

**A fix that was taken back** (48d3d30b). The leader hears each host's clock twice a second, so it told each worker how far its machine was from the median host, and all followed that host.
But a vote comes one way, and its delay looks like an error of the clock. On one busy machine, where every clock is the same, two workers then differed by 1.4 ms, and the fault case `savepoints` had 31 payments whose second reading of the clock was before their first.
That needs no wrong clock, so it is worse than the bug. Keeping the highest of a host's last eight votes had not prevented it.

**The likely fix.** Measure each host by a round trip, and correct only what lies outside that trip's bounds. A process that starts within a second of the job's time would also have to drop its own error.

**Test.** `a_process_that_starts_a_little_ahead_takes_the_job_s_time_at_once`, which is expected to fail.
