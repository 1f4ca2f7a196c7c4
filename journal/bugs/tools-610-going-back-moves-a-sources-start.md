# tools-610: going back skips the input of a source that the savepoint lacks

**Found by** a test of the operator's tools with real processes, at 446ea3de. It is open.

**Showed.** An upgrade added a source with `start="latest"`. The job was stopped, and went back to a savepoint from before that upgrade with the same code and `--yes`. A message that had come during the stop was never processed, and those that the source had read were not read again. The question spoke only of repeated output. With a savepoint that has the source, nothing is skipped.

**Cause.** A source with no forebear gets `Began::In` of the new generation (`tarn-worker/src/restore/rescale.rs`, `sift`), and so looks its starting offsets up again. `find_gap` in `tarn-runtime/src/admission/import/outputs.rs` passes over any source that the savepoint lacks.

**Likely fix.** Give such a source the `Began` that it has in the job's last checkpoint, which also mends [tools-601](tools-601-new-keys-for-a-source-that-a-savepoint-lacks.md). Or refuse, and ask for `--start-at` with that stream's name.

**Test.** `test_going_back_does_not_move_the_start_of_a_source_that_the_savepoint_lacks` in `python/tests/test_known_issues_tools_recovery.py`, which is expected to fail.
