# wide-502: takeovers during a backlog make the lag grow with the clock, though no input is that old

**This bug is open.** **Found by** a run of Kestrel at full size, at f3504233.

**The promise.** `docs/monitoring.md`: `lag_ms` is "the age of the oldest input whose output is not committed yet", unless `lag_is_upper_bound` is set.

**At full size** every status from 73 to 278 that had a lag dated the oldest input at second 45, and none called it a bound. At 158 it showed 113 s, when the judge's worst wait was 53 s. At 278 it showed 233 s, against 119. The histogram of latencies had a maximum of 82 s before any payment had waited 57.

**On one machine,** a test has four workers, local finality and a steady backlog of about ten seconds. It kills the stage in front of the slow one every two seconds. Expected: 9 to 12 s. Got: 25, 39, 41 and 54 s, in 4 runs of 4. The control was within 0.1 s. A few tries under global finality, with fewer and larger records, did not show it.

**Cause** (read from the code). An heir stamps what it replays with the *job's* oldest origin (`replica/primary/origins.rs:31`, `stepping.rs:105`). Those frames join the back of the queue, and keep that date alive until the next heir inherits it.

**The likely fix.** Give standbys each step's origin. Or carry an inherited origin as a guess, which is shown as a bound and is not inherited again.

**Elsewhere.** The same date decides tasks' turns (`worker/turns.rs:70`), the price of a stall before an eviction (`health/price.rs:92`), and the alert `TarnLate`. We did not measure those effects.

The frames in a cut's tails have no origin either, and their consumers date them by the job's oldest input too. So standbys would need an origin for each step and for each such frame. That has not been built.

**Test.** `a_takeover_does_not_date_new_input_by_the_oldest` in the simulator's `known_issues.rs` is expected to fail.
