# admin-405 and admin-408: two refusals were skipped for jobs with a history

**Found** by the test of the operator's tools at 52b77b7e.

| id | showed | cause | fix |
| --- | --- | --- | --- |
| admin-405 | An upgrade failed and a second mended it. After a crash, the first command brought back the old model | A launcher was refused only if the job had last stopped for the very version that ran | It is if the job last stopped for any upgrade |
| admin-408 | A job with `--job-name` that had begun from a backfill took its shadow's state, and skipped input | It counted as a shadow for life, and no shadow was asked | Only a shadow that takes its original's state is not asked |

**Still open.** The original is known by its name alone, and a job's own shadow may have the name of the job that it began from (fixes-1003, found by a test of this fix at 12dd8b33). That job is not asked, and skips input.
Asking whenever the savepoint descends from this job was built, and changed nothing: such a shadow passes for an original that takes its shadow's state, and so notes no descent. Asking every shadow would end it, but would refuse each refresh of a shadow with `--yes`. That was not tried.

**Cost.** From an upgrade until the next stop, going back by hand after a crash always needs `--downgrade`.

**Tests.** `test_the_first_command_does_not_bring_back_…` and `test_a_job_must_catch_up_with_its_shadow_…`.
