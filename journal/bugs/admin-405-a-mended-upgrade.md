# admin-405 and admin-408: two refusals were skipped for jobs with a history

**Found** by the test of the operator's tools at 52b77b7e.

| id | showed | cause | fix |
| --- | --- | --- | --- |
| admin-405 | An upgrade failed and a second mended it. After a crash, the first command brought back the old model | A launcher was refused only if the job had last stopped for the very version that ran | It is if the job last stopped for any upgrade |
| admin-408 | A job with `--job-name` that had begun from a backfill took its shadow's state, and skipped input | It counted as a shadow for life, and no shadow was asked | Only a shadow that takes its original's state is not asked |

**fixes-1003.** That fix knew the original by its name alone, and a job's own shadow may have the name of the job that it began from. That job was not asked, and skipped input.
Asking whenever the savepoint descends from this job was built, and changed nothing: such a shadow passes for an original that takes its shadow's state, and so notes no descent.

Now no name counts. A gap is excused only if the savepoint's run wrote the same outputs, and `--allow-gap` consents to any other, as each refresh of a shadow must. Four more holes of the kind were closed with it:

- Outputs were the same if their names were. A shadow in another folder or on other servers has the same names. They are now the same within one run, or if each is a topic with the same id.
- After an import that had failed, nothing was asked at all, since there was no state to give up.
- A source that the shadow's code had renamed was not compared. It is now found by its stream.
- A backfill's savepoint has no offsets, so a job that had been down took one unasked, and wrote nothing for the records in its files. It now notes when the backfill began, and the job must have read what was sent before that. For an earlier release's, the stream's end stands for that time.

**Cost.** From an upgrade until the next stop, going back by hand after a crash always needs `--downgrade`.

**Tests.** `test_the_first_command_does_not_bring_back_…` and `test_a_job_is_asked_about_a_gap_…`.
