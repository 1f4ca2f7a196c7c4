# tools-603: `tarn recover` gives new idempotency keys to the writes of a source that has lost its part

**Found by** a test of the operator's tools with real processes, at 446ea3de. It is open.

**Showed.** One bit was flipped in a source task's part of the checkpoint. `tarn recover` said that its partitions would be read again, and that a write keeps its key. Every order in those partitions was charged again under another key. If another task's part is damaged, the keys stay.

**Cause.** `blank_meta` in `tarn-worker/src/restore/salvage.rs` gives the task `Began::Replaced`, whose origin is the new generation, though the stream is the same. By the code, the source's tasks then have different origins, and a later savepoint or rescale picks one for all.

**Likely fix.** Take the origin from a sound task of that source, or keep it in the control store. Where it is lost, say that a service may act twice.

**Test.** `test_the_writes_of_a_source_that_has_lost_its_part_keep_their_keys_if_recover_says_so` in `python/tests/test_known_issues_tools_recovery.py`, which is expected to fail.
