# protocol-14: a last copy that is cut off before it has a standby was never given up

**Found by** the simulator. At dd40b911, seeds 2405166, 3015732, 40176298 and 40209671 show it with `tarn-sim trace SEED --local`. The first two fail under global finality too. All four still fail with four times the simulator's deadline.

**Cause,** from earlier traces. A worker is cut off from all others before its task's first standby exists. The leader spares that last copy, and evicts its sound peers by turns. The sum of what it has cost the job restarts at each eviction, so the rollback never comes. Seed 3015732 ends with the same message, and was not traced.

**Fix.** Each coordinator notes which peers have gone in a last copy's place (`health/spared.rs`). Once two have, the first half a minute ago, and input has waited for as long, the last copy goes instead of a third.

**Cost.** None in other runs. A coordinator that restarts counts afresh.

**Test.** `a_last_copy_that_is_cut_off_before_it_has_a_standby_stalls_no_job_for_good`, in the simulator's `troubles.rs`.
