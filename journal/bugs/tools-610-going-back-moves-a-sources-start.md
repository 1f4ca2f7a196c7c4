# tools-610: going back skips the input of a source that the savepoint lacks

**Found by** a test of the operator's tools with real processes, at 446ea3de.

**Showed.** An upgrade added a source with `start="latest"`. The job was stopped, and went back to a savepoint from before that upgrade with the same code and `--yes`. A message that had come during the stop was never processed, and those that the source had read were not read again. The question spoke only of repeated output. With a savepoint that has the source, nothing is skipped.

**Cause.** A source with no forebear gets `Began::In` of the new generation (`tarn-worker/src/restore/rescale.rs`, `sift`), and so looks its starting offsets up again. `find_gap` in `tarn-runtime/src/admission/import/outputs.rs` passes over any source that the savepoint lacks.

**Fix.** An import reads such a source's origin from the job's last checkpoint, and with that finds the record of where it first began (`admission/import/running.rs`). It stores both as a `FixedStart`.
If that record is not there and the code says `latest` or a group, or if retention has taken those offsets, it refuses and asks for `--start-at STREAM=`. A source that the new code discards, or whose topic was created again, still begins anew.

**Test.** `test_going_back_keeps_the_start_and_the_keys_of_a_source_that_the_savepoint_lacks` in `python/tests/test_sources_read_again.py`.
