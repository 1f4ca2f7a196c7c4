# core-1: a stopped or cancelled job started itself again

**Found by** the test of the core under faults, at dd40b911.

**Showed.** An evicted worker woke after the job was cancelled. The members were then paused for 12 s, and the job ran again.

**Cause.** The silence of all members stood for a restart, and any worker would do to run it.

**Fix.** It also takes a worker that has never been a member. Each says in its report whether it has been.

**Cost.** A byte in each report.

**Test.** `a_cancelled_job_stays_so_while_its_members_are_paused_beside_an_evicted_worker`, in the simulator's `operations.rs`.
