# writes-703: a renamed job can send two requests under one key

**Found by** a test of writes on real processes, at 14d68c8a.

**Showed.** In three of four runs of these steps, the bank got the requests 1 and -1 under one idempotency key. [The manual](../../docs/calls.md#when-the-job-stops) says that the job stops before it calls.

1. Take a savepoint while a write waits for its answer.
2. Start from it in a new folder, with `--job-name` and `--allow-writes`.
3. Kill `tarn run` as soon as the write reaches the service.
4. Start it again with the same flags, and with an `ask` that makes another request.

The job did stop when it kept its name, and when it was ended with `tarn cancel`.

**Cause.** With `is_from_other_job`, `inherit` in `operators/lookup.rs` replaces the stored fingerprint and id by those that the running code gives. It does so at each start from the import, and so until the job has a checkpoint of its own.
The write may leave before that checkpoint, and nothing that is logged has its request. So `go_live` compares the new code with itself.

**Fix.** No call that may write is released while the job is reshaping. Its first checkpoint has the new fingerprints, so other code is then held to them.

**Cost.** An inherited write is made once that checkpoint is complete. No step could take its answer before then anyway.

**Test.** `test_a_renamed_job_has_a_checkpoint_before_it_makes_a_write_that_it_inherits` in `python/tests/test_owners_of_writes.py`.
