# ci-402: `tarn recover` could keep a bad block, so that the job failed again

**Showed.** Once, on a crowded machine, `a_bad_block_that_its_files_checksum_vouches_for_fails_the_job_by_name` waited in vain for its job to run. 234 more runs passed.

**Cause.** A waiver gives up a task only if its state cannot be opened. An open reads every row in two cases: if the rows fit in the memory that is free at that moment, or if the worker's predecessor
left the marker of [state-9](state-9-checkpoint-that-cannot-be-opened.md). With neither, the state started cold and seemed sound. The waiver's checkpoint then named the damaged files, and the job failed at its first read of them.
A second `tarn recover` was needed. Nothing was lost that the first had not already given up.

The test's rows only just fit, so it usually failed at the first open, with no marker, and the open after the waiver failed alike. That the one failure took the other way is inferred, since its log was not kept.
A state that never fits and a worker without the marker give the same symptom every time.

**Wrong guess.** That taking the marker away was enough. With the test's own number of rows that passed, and showed that the marker had played no part.

**Fix.** A task that a waiver may give up has every row read before it counts as restored.

**Test.** `its_task_is_given_up_also_by_a_worker_that_has_never_met_the_block`, which fails without the fix.

**Cost.** A waiver reads those tasks' files through once more.
