# admin-405 and admin-408: two refusals were skipped for jobs with a history

**Found** by the test of the operator's tools at 52b77b7e.

| id | showed | cause | fix |
| --- | --- | --- | --- |
| admin-405 | An upgrade failed and a second mended it. After a crash, the first command brought back the old model | A launcher was refused only if the job had last stopped for the very version that ran | It is if the job last stopped for any upgrade |
| admin-408 | A job with `--job-name` that had begun from a backfill took its shadow's state, and skipped input | It counted as a shadow for life, and no shadow was asked | Only a shadow that takes its original's state is not asked |

**Cost.** From an upgrade until the next stop, going back by hand after a crash always needs `--downgrade`.

**Tests.** `test_the_first_command_does_not_bring_back_…` and `test_a_job_must_catch_up_with_its_shadow_…`.
