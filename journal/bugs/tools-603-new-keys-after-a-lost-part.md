# tools-603: `tarn recover` gives new idempotency keys to the writes of a source that has lost its part

**Found by** a test of the operator's tools with real processes, at 446ea3de.

**Showed.** One bit was flipped in a source task's part of the checkpoint. `tarn recover` said that its partitions would be read again, and that a write keeps its key. Every order in those partitions was charged again under another key. If another task's part is damaged, the keys stay.

**Cause.** `blank_meta` in `tarn-worker/src/restore/salvage.rs` gives the task `Began::Replaced`, whose origin is the new generation, though the stream is the same. By the code, the source's tasks then have different origins, and a later savepoint or rescale picks one for all.

**Fix.** The task takes the origin of a sibling whose part is sound. If there is none, or the job is reshaping, it takes the one in the control store (`continuity/origins.rs`).
A job that makes calls notes its sources' origins there before the first checkpoint of each generation counts. For a checkpoint of an earlier release or of an import nothing is noted, and `tarn recover` still says that a service may act twice.

**Cost.** In each generation and under each leader, a read of one part and of the control store for each source.

**Test.** `test_a_source_task_that_has_lost_its_part_takes_its_keys_from_a_sibling` in `python/tests/test_sources_read_again.py`, and `test_the_writes_of_a_source_that_has_lost_its_part_keep_their_keys` in `test_recoveries.py`.
