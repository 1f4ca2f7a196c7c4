# wide-37: the second worker of a slow host stayed until the job was protected

**Showed.** In the simulator, in the review of [wide-33](wide-33-slow-worker-let-in-again.md). Two workers of one host turned slow 400 ms apart. The first was evicted, and the second held every tick up for as long as the new standbys were copied.

**Cause.** Only the very worker that had last been evicted as starved could be evicted from a job that lacks standbys.

**Fix.** Any worker of its host can. No task has two copies on one host, so the job has still lost just one host.

**Test.** `the_second_worker_of_a_slow_host_is_evicted_without_waiting_for_protection` fails without the fix. No real processes were run.

**Cost.** More tasks lack a standby at the same time, as when the host dies.

**Checked.** An independent review, by reading, found that a last copy is still kept, and that only one host may have failed.

**Checked again,** by reading: the rule lapses once any other host loses a member, and never leads to a rollback.
