# wide-501: a tolerated fault voids a checkpoint

**Found by** a run at full size, whose rollback read input that was 111 s old, with a checkpoint interval of 30 s.

**Showed.** On one machine, a worker was killed during each checkpoint. None completed for 45 s, while output never paused for over 0.6 s. The next rollback failed, since retention had deleted its input.

**Cause.** Only a primary has its task's state as of a checkpoint's cut. If its worker dies before the part is stored, all parts are given up. Nothing bounds how often, and nothing compares the last checkpoint's age with the retention.

**Fix.** Each standby keeps [a reserve](../reserves.md) of the cut, and an heir uploads that. The status warns once the last checkpoint is older than half of an input's `retention.ms`.

**Cost.** A standby copies the rows that change between a checkpoint's cut and the arrival of its files. Nothing is pruned for a checkpoint whose part an heir has written, until the next.

**Tests.** `a_checkpoint_outlives_the_death_of_a_primary_that_owes_a_part` in the simulator, under both finalities. The worker's seeded test and the model of `tarn-state` open reserves, and `contests.rs` has a part that is replaced after a pruning.

## What is left

A standby that joins after the cut has no reserve of it. So a checkpoint is still given up if a task loses its standbys and then its primary before its part is stored. That takes two faults on one task during one upload.
The new standby would have to fetch a second snapshot and its cut. `a_checkpoint_outlives_the_deaths_of_a_standby_and_then_its_primary` is expected to fail.

The warning goes by `retention.ms`, of topics that have no `retention.bytes`. It does not count a backlog's own age, and a new leader counts from its own start.
