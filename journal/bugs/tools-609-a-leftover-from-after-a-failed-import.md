# tools-609: after a failed import, a leftover `--from` takes the job back unasked

**Found by** a test of the operator's tools with real processes, at 446ea3de.

**Showed.** A job's command still had `--from january`. It was stopped into the savepoint `june`, and a new version began from that and failed in its migration. The old command was then started again, with no `--yes` and no `--go-back`. The job went back to January: the counts were 1, 2, 3, 2, 3, 4 in place of 1, 2, 3, 101, and an edit was undone. If the new version fails without an import, the old command resumes the job rightly.

**Cause.** `is_finished` in `tarn-runtime/src/admission/import/mod.rs` makes any import again once the last one has failed, even one that the job made long before. `vet` in `outputs.rs` then gives `Takeover::None`, since the job has taken no step since an import, so `consent::require` asks nothing. By the code, a leftover `--import` does the same, and so does a coordinator of the old deployment that is restarted by itself.

**Fix.** After a failed import, only that same import is made again, unless the job has never run. One that the job made earlier counts as done, so the job goes on from the state that failed to be taken on.
One that the job has never made needs consent if it is behind the failed import in any partition. Asking for every such import was tried and undone, because `test_imports.py` rightly replaces a failed going back with a *later* savepoint and no consent.
We had guessed that the record must note how far back the failed import went. Its stopping point has those offsets already.

**Test.** `test_after_a_failed_import_a_leftover_from_does_not_take_the_job_back` in `python/tests/test_sources_read_again.py`, and `test_after_a_failed_import_an_older_savepoint_needs_consent` in `test_recoveries.py`.
