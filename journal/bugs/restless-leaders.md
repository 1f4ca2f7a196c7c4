# restless leaders: a last copy that was cut off was never given up

**Found by** the simulator, as a limit of [waits-43](waits-43-links-and-deafness-count-afresh.md).

**Showed.** With a new leader every two seconds, the job waited for good.

**Cause.** Whatever the tallies, each leader first watched the fault for three seconds. Nor did it add to them in its first second.

**Fix.** A new leader adds to the tallies as soon as it has seen all their troubles itself. Once they are half a minute past their limit, at 74 s, it skips its own wait. It must still have seen the fault.

**Cost.** None. A leader still needs over a second to begin any rollback that leaves a worker out.

**Test.** `a_last_copy_that_is_cut_off_is_given_up_though_the_leader_changes_every_two_seconds`, in the simulator's `troubles.rs`. Three tests there built up their tallies under 40 brief leaders, and so demanded this stall. They now use 20.

known-122, in which coordinators trade the lead by themselves, was fixed earlier: `last_copies_are_given_up_though_most_workers_hear_no_coordinator` passes.
