# admin-206: the first version took a crashed job back

**Found** by the test of the operator's tools at 0ad24a04.

**Showed.** Model 2 had replaced model 1. After a crash, model 1's processes were started first, and scored again. Model 2 was then refused.

**Cause.** The fix of stores-2 looked only at processes with `--upgrade`, which a first version lacks.

**Fix.** A coordinator with replaced logic is refused unless the job has ended, or it has `--downgrade`.

**Cost and limits.** Going back after a crash needs that flag.

**Test.** `the_first_version_does_not_take_a_crashed_job_back_unasked`.
