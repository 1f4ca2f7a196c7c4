# tools-12: putting a collection's type back failed too

**Found by** the test of savepoints and backups, at dd40b911.

**Showed.** An upgrade changed a collection from `u32` to `u64`. A task that had never opened it stored the new type, so the job then failed with either.

**Cause.** A task compared only with what it had stored itself.

**Fix.** When the code changes, each task also takes the types that all other tasks of its vertex have stored. If they are over eight, the first heir reads them and leaves one sum in the checkpoint store.

**Wrong guess.** At first each task read up to 32 memos, which missed a collection that only later tasks had opened.

**Cost.** In a wide Rust job, every heir waits while the first reads all those memos, four at a time. That was not timed.

**Test.** `a_task_that_has_never_opened_a_collection_stores_no_other_type_in_it`, in `crates/tarn/tests/jobs/encoding.rs`, and `in_a_wide_job_no_task_stores_…`, in `cli/successors.rs`.
