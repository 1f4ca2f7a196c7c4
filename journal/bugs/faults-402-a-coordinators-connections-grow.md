# faults-402: a coordinator's open files grew in the soak

**Found by** the soak at 12dd8b33, with the default sink and seed 3052001410.

**Showed.** After 235 faults, the median of a coordinator's open files had gone from 54 in the second quarter to 83 in the last, where 71 were allowed. No other measure grew past its limit. The case ends at that check, so the run does not show that every verdict was right.

**Cause.** Only the loop that keeps a worker's connections warm closed idle ones, and a coordinator never runs that. So it kept the connections of its largest burst, such as a rollback's fences.
In a soak of 20 minutes they reached 95 within four minutes and never passed 99, so they were bounded, by 256 for each broker.

**Fix.** The pool itself closes any connection that has gone unused for 35 s, in every process (`kafka/client/idle.rs`).

**Test.** `a_client_that_keeps_none_warm_closes_all_its_idle_connections`, in `tarn-connectors/tests/kafka/slow.rs`, and the fault case `soak`.
