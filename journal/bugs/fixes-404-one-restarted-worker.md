# fixes-404: one restarted worker started an ended job

**Found by** the test of the fix of [core-1](core-1-an-ended-job-started-itself.md).

**Showed.** A stopped or cancelled job ran and committed, once one of three workers was restarted while the others were paused.

**Cause.** The members' silence still stood for their end.

**Fix.** A silent member counts as left for as long as its connection stands, unless there is a whole set of new workers. A lost machine resets nothing, so the coordinator now has the kernel end a connection on which nothing is acknowledged for ten seconds.
A paused process acknowledges until its socket is full. So a worker that has been silent for four silences is sent only the clock's readings.

**What cannot be told.** A member that no living coordinator has ever heard, or that is cut off for ten seconds, looks like a lost machine. A new worker then starts the job.

**Cost.** A restart with fewer workers waits up to ten seconds after a member's machine was lost. That wait has no test.

**Test.** `nor_does_it_start_for_restarted_workers_while_a_member_is_only_paused`, in the simulator's `operations.rs`.
What is left has `one_restarted_worker_does_not_start_a_stopped_job_whose_other_members_are_cut_off`, in its `known_issues.rs`, which is expected to fail. Resets stand there for the end of the connections.

The first fix left operated seed 355 stopped for good, under local finality. A dead member's late heartbeat came after its reset, so it seemed paused. A member whose name a new worker has taken now counts as gone.
