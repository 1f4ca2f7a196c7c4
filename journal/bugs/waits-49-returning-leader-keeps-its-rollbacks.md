# waits-49: a leader that returned went on from its old count of rollbacks

**Showed.** By reading, during the work on [waits-42](waits-42-deaths-that-coordinators-forget.md). A leader counts 14 rollbacks that get the job nowhere, and is replaced. The job runs soundly for days under the other
coordinator. When the first leads again, one rollback before it has seen the job run fails the job as the fifteenth in a row.

**Cause.** A coordinator that lost the lead gave up its ban, but not its count, and only a leader sees that the job runs.

**Fix.** The count belongs to one leader's term. The next has only what waits-42 hands on.

**Test.** `a_leader_that_returns_has_forgotten_the_rollbacks_of_its_last_term`, in `culprits/tests.rs`.

**Cost.** None.

**Checked.** An independent review read the fix, and found nothing. The test passed 40 runs of 40 on crowded cores. It was not run without the fix.
