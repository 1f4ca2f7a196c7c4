# tools-12: putting a collection's type back failed too

**Found by** the test of savepoints and backups, at dd40b911.

**Showed.** An upgrade changed a collection from `u32` to `u64`. A task that had never opened it stored the new type, so the job then failed with either.

**Cause.** A task compared only with what it had stored itself.

**Fix.** When the version changes, each task also takes the types that up to 32 other tasks of its vertex have stored.

**Cost.** That many more small reads for each task with state while a Rust job is reshaping. In a wider vertex, a collection that none of the first tasks has opened is still not known to all.

**Test.** `a_task_that_has_never_opened_a_collection_stores_no_other_type_in_it`, in `crates/tarn/tests/jobs/encoding.rs`.
