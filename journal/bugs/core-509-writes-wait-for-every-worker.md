# core-509: under local finality, a write waits for every worker

**Found by** the test of the core on a real cluster, at f3504233. It is open.

**Showed.** With one worker of six paused for 3 s, every payment of a job with writes waited. With `read_only=True`, 47% did.

**Cause.** A write waits until no rollback can take its step afresh. A rollback replays through the highest tick that a sink has stored, and drops any step whose inputs no log explains.
Only the frontier shows that every step below a stored tick was in the ledger before the rollback read it, and the frontier waits for every worker.

**What was tried.** To release writes at any tick that a sink has stored gave wrong output in [150 of 4,000 seeds](../settled-calls.md#options).
A sink's own commit protects only the steps that led to its frames. The step of a write has no such frame, since its record leaves the lookup only with the answer.

So a fix needs each task with a lookup to commit to a fenced store itself, as a sink does, and a rollback to fence and read all of those. Whether a call writes shows only in its request, so jobs that only read would pay for that at each takeover too.
That is a new kind of sink, and it has not been built. No smaller change is safe.

**Test.** `under_local_finality_a_write_waits_only_for_the_workers_that_its_record_passes_through`, which is expected to fail.
