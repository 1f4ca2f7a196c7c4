# known-133: the eviction of a sound worker uses up the job's tolerance

**Open.** It was found in [the run of 600 workers](../false-evictions.md).

**Showed.** In the simulator, with 60 workers. A host pauses for 600 ms and is evicted. Just after it wakes, the heir of one of its tasks dies, and the job rolls back.

**Cause.** At the eviction nothing tells a pause from a loss of power. The heir then commits output from steps that the evicted worker never sees, so that worker's copy is stale until it has been sent the state again.

**Why it is not fixed.** At `tolerate` 1 a job must either wait for the silent copy or go on with one. Waiting longer only moves the limit, and every real failure would pay for it.
What could end the rollback is to restore one task from its checkpoint and the ledger while the rest run on, for which producers would have to keep their output since the checkpoint. That is a new protocol, and was not tried.

**Tests.** `known_issues` in the simulator's `noise.rs` and `false_alarms.rs`. The latter has the faults of under two seconds that cost no eviction at 72ae7e51.
Five scenarios and the drill `cold_backlog` also demanded that a worker in a backlog may hang for 2 to 4 s. They are expected failures in `waits.rs`, and the old verdicts' times are one in `health/tests.rs`.
`a_hang_of_a_worker_that_a_backlog_has_left_short_of_time_costs_under_two_seconds` demands a short stall for the same hang, so only a fix that goes on without evicting can meet both.
