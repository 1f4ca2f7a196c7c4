# heirs-802: after a failed import, input is read again with no consent

**Found by** a test of imports with real processes, at 6965e4c3. It is open, and is what was left of [tools-609](tools-609-a-leftover-from-after-a-failed-import.md).

**Showed.** A job had written 1, 2 and 3, and was stopped into a savepoint. A start from that failed in its migration. A start with `--import` and no `--yes` then went ahead, and the output was 1, 2, 3, 101, 102, 103.
A start from the same savepoint with `--start-at earliest` gave 1 to 6. If no import has failed, both commands are refused, since output would be repeated.

**Cause.** `is_behind_unused_import` in `tarn-runtime/src/admission/import/outputs.rs` gives false if there is no savepoint, or if `repeats_unused_import` finds the same files named. It also compares only the savepoint's offsets, and not those from which the import will start.

**Likely fix.** Compare the starts that the import fixes too, or ask whenever a source starts afresh in a job that has ever run.

**Test.** `test_after_a_failed_import_reading_input_again_needs_consent` in `python/tests/test_known_issues_heirs_8.py` is expected to fail.
