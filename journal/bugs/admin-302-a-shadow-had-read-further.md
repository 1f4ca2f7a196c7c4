# admin-302: a job that took its shadow's state skipped input

**Found** by the test of the operator's tools at 3acd9cf2.

**Showed.** The output lacked the records that only the shadow had read. The consent spoke only of repeats.

**Cause.** Nothing compared the savepoint's offsets with the job's own.

**Fix.** Another job's savepoint that is ahead of the last checkpoint is refused, with both offsets. `--go-back ID` consents, and `--yes` does not.

**Cost and limits.** After a crash the job may have read further than its checkpoint, and is refused all the same. A shadow that takes its original's state is not asked. Nor is a job whose outputs the other has all written, which the first form of this fix refused.

**Test.** `test_a_job_must_catch_up_with_its_shadow_before_it_takes_that_state`.
