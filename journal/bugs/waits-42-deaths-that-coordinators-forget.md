# waits-42: the deaths that should fail a job were counted only in the coordinators' memory

**Fixed,** where the worker's folder outlives it. A dying worker leaves a note there, and the next worker repeats that to the leader for ten minutes, by the file's own time. The note counts only for the same code, and only if the job has not ended since.
That also covers a leader that dies before storing a count, and a restart of every process. The dying worker could have written to the control store instead, but it has only 200 ms, and the leader would have had to poll. The stale count of rollbacks, under Cost, is still possible.

At first a worker noted which run of the job it was in only at its reviews, four times a second. One that died sooner left a note that counted for nothing. The test passed on a crowded machine, and failed ten times of ten on a quicker one. That is now noted with each assignment.

The rest of this page is from before the note.

It was what was left of [waits-25](waits-25-last-resort-counts-afresh.md), and missed P36 and the guarantees' "Stages that misbehave". Nothing is lost, and no output is wrong.

**Showed.** With real processes. A stage aborts its worker, both coordinators are killed and come back, and the stage aborts another. The job went on, where the second death in ten minutes should fail it.
And the count of 15 rollbacks that get a job nowhere started again with each new leader. So such a job failed later than is promised, and never if its coordinators kept dying too.

**Cause.** `Culprits` and `Relapses` were stored nowhere.

**Fix.** The leader keeps both counts, and any ban, in a subrecord of the control store, `deaths/INSTANCE`. A new leader reads that once. The record and the messages are as they were, and an earlier build never looks there,
so `wire::VERSION` stays. Nothing waits for the subrecord, and one that cannot be decoded counts as empty.

A stale count could fail a sound job, so a stored one is used only if all of these hold.

| it must be | or else |
| --- | --- |
| Of the same binary, arguments and generation | The code may have been fixed |
| By the same choice of the job's time, and under ten minutes old by that | Two clocks would be compared |
| From no earlier than the rollback since which the reader has seen that the job has not ended. So the leader stores strikes again after each rollback, and a spare that has missed one forgets its own | The job may have failed or stopped, and been put right |
| For rollbacks and a ban, from the last leader's last term | The job may have run under a leader that stored nothing |

A strike names its worker, so one that was both heard and read counts once. The stored count of rollbacks is cleared once the job has run for a quarter of a second, and any shorter run counts as that long.
Clearing the subrecord when a job ends would not do in place of the third rule, since the leader can die first.

**Test.** `a_stage_fails_the_job_though_every_coordinator_restarts_between_its_deaths` in `limits.rs`. In `culprits/tests.rs`, `the_fifteenth_rollback_fails_the_job_though_each_is_under_a_new_coordinator`
uses a real control store, and others check each rule. Without the fix the first went on after eight deaths.

The rollbacks were also run by hand, with the leader or both coordinators killed at every fourth. Without the fix, both jobs went on past 40 rollbacks. With it they failed at 26 and 25.
Left alone, either build failed at 18 to 21, since not every rollback has a restarted worker.

**Cost.** One more key, one read by each new leader, a write for each strike, and up to three for each rollback with restarted workers. One stale count is still possible, by reading. A job has had 14 such
rollbacks in a row, and then runs, but its leader dies or loses the control store before it has stored that. If workers die within ten minutes, before the next leader has seen the job run, that counts as the fifteenth.

**What is left.** A worker says why it ends only to the coordinators of that moment, so a death that none hears of is not counted.
`a_stage_fails_the_job_though_no_coordinator_hears_of_one_of_its_two_deaths` shows that, and is expected to fail. By reading, a count is also lost if its leader dies before it has stored it and no spare knows it,
or once all processes have been restarted together. A note in the worker's folder would mend the first only where the folder outlives the worker, and would need a new message and a clock to judge its age. That was not tried.

**Checked.** An independent review ran it by hand on etcd and on the embedded store. The second death failed the job across a restart of both coordinators. No count outlived a failure, whether the same code or fixed code
came next, nor a restart of every process. On etcd there was one key throughout, under the job's prefix, and junk in it was ignored and replaced. Python jobs, etcd's permissions, a slow store and a deposed leader's late write were
only read. It found no stale count but the one under Cost. It made the test [demand the second death](../changed-tests.md) again. That test, its sibling and the one that is expected to fail each passed 52 runs of 52, 24 of them on crowded
cores with processes frozen at random for three seconds.
