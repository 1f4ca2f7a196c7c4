# admin-309: `tarn savepoint --stop` waited for good for a job that had failed

**Found** by the test of the operator's tools at 3acd9cf2.

**Showed.** A record in flight failed its stage, and the command never ended.

**Cause.** A failed job keeps its phase, and so seemed to be stopping.

**Fix.** A job that has ended is not said to be stopping, so the command asks again and gets the failure.

**Cost and limits.** None.

**Test.** `test_a_savepoint_ends_if_the_job_fails_on_its_way_to_the_stop`.
