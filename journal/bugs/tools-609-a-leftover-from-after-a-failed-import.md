# tools-609: after a failed import, a leftover `--from` takes the job back unasked

**Found by** a test of the operator's tools with real processes, at 446ea3de. It is open.

**Showed.** A job's command still had `--from january`. It was stopped into the savepoint `june`, and a new version began from that and failed in its migration. The old command was then started again, with no `--yes` and no `--go-back`. The job went back to January: the counts were 1, 2, 3, 2, 3, 4 in place of 1, 2, 3, 101, and an edit was undone. If the new version fails without an import, the old command resumes the job rightly.

**Cause.** `is_finished` in `tarn-runtime/src/admission/import/mod.rs` makes any import again once the last one has failed, even one that the job made long before. `vet` in `outputs.rs` then gives `Takeover::None`, since the job has taken no step since an import, so `consent::require` asks nothing. By the code, a leftover `--import` does the same, and so does a coordinator of the old deployment that is restarted by itself.

**Likely fix.** Make an import again only if it is the one that failed. Ask for consent to any other, unless the job has never run.

**Test.** `test_a_leftover_from_does_not_take_the_job_back_unasked_after_a_later_import_has_failed` in `python/tests/test_known_issues_tools_recovery.py`, which is expected to fail.
