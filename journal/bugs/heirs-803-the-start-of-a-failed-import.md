# heirs-803: going back starts a source where a failed import would have

**Found by** a test of imports with real processes, at 6965e4c3. It is open, and is what was left of [state-702](state-702-going-back-reads-what-was-skipped.md).

**Showed.** An import added a source of refunds with `--start-at refunds=earliest`, and failed in a migration before it had read anything. The mended import had `--start-at refunds=latest`, which skipped a refund.
The job then went back to a savepoint that lacks the source, and paid the skipped refund. [The guide](../../docs/savepoints.md#starting-from-one) says that such a source is read from where the job first began to read it. It is, if the failed import had no `--start-at`.

**Cause.** This is from reading the code. `fix` in `tarn-runtime/src/admission/import/starts.rs` gives the second import the origin of the unused one. `note_starts` in `running.rs` then takes it that the source first began elsewhere, and keeps the failed import's offsets. `Starting::note_import` could not replace them either.

**Likely fix.** Replace the record if its origin was given by an import that is still unused.

**Test.** `test_going_back_does_not_start_a_source_where_a_failed_import_would_have` in `python/tests/test_known_issues_heirs_8.py` is expected to fail.
