# protocol-14: a last copy that is cut off before it has a standby is never given up

**Open.** Seeds 2405166, 3015732, 40176298 and 40209671 show it with `tarn-sim trace SEED --local`. The first two fail under global finality too. All four still fail with four times the simulator's deadline.

**Cause,** from earlier traces. A worker is cut off from all others before its task's first standby exists. The leader spares that last copy, and evicts its sound peers by turns. The sum of what it has cost the job restarts at each eviction, so the rollback never comes. Seed 3015732 ends with the same message, and was not traced.

**A fix** must carry that sum across the evictions of its peers. None has been tried.

**Test.** `known_issues::a_last_copy_that_is_cut_off_before_it_has_a_standby_is_given_up` is expected to fail.
