# tools-1: one lost object of a migrated job puts all its state out of reach

**Found** by the test of recovery at dd40b911.

**Showed.** A job that 72ae7e51 had stopped lost one file. The new release failed at each start, `tarn recover` had nothing to give up, and the old release refused the new format.

**Cause.** Only the code that was stopped could give up a task of its stopping point, and after a migration no code has that plan.

**Fix.** Such damage counts as a store's loss, which can be waived while reshaping. The waiver names the former task, and its heirs go on without it.
Looking for every file before the migration would not have found wrong bytes.

**Cost and limits.** After an upgrade within one format, it is still the old code that gives the task up.

**Tests.** `one_that_has_lost_a_file_gives_up_only_that_task_though_its_release_cannot_come_back`.
