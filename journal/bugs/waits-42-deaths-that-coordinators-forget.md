# waits-42: the deaths that should fail a job are counted only in the coordinators' memory

**Open.** It is what is left of [waits-25](waits-25-last-resort-counts-afresh.md), and misses P36 and the guarantees' "Stages that misbehave". Nothing is lost, and no output is wrong.

**Showed.** With real processes. A stage aborts its worker, both coordinators are killed and come back, and the stage aborts another. The job goes on, where the second death in ten minutes should fail it.
By reading, it also takes one more death if the leader changes just after the second. And the count of 15 rollbacks that get a job nowhere starts again with each new leader.
So such a job fails later than is promised, and never if its coordinators keep dying too.

**Cause.** `Culprits` and `Relapses` are stored nowhere. A spare hears a worker's last words, but only a leader has the frontier, which shows whether the job has run.

**A fix** has not been tried. The record could keep both counts, which changes what is stored. A spare that guessed from the record whether the job has run could fail a sound one.

**Test.** `a_stage_fails_the_job_though_every_coordinator_restarts_between_its_two_deaths`, in `limits.rs`, which is expected to fail. The count of rollbacks has none of its own.
