# tools-601: going back gives new idempotency keys to the writes of a source that the savepoint lacks

**Found by** a test of the operator's tools with real processes, at 446ea3de.

**Showed.** An upgrade added a source of refunds, with a write that has no `id`. The job went back to a savepoint from before that, with the same code and `--yes`. The refund was paid again under another key, though the question had said that a write keeps its key. With a savepoint that has the source, it keeps it.

**Cause.** A message's lineage has its source's origin in it. For a source with no forebear that is the new generation (`tarn-worker/src/restore/rescale.rs`, `sift`). `consent::require` compares only whether lookups have ids.

**Fix.** The source keeps the origin that it has in the job's last checkpoint, as for [tools-610](tools-610-going-back-moves-a-sources-start.md). If all its parts there are damaged, it still gets a new one, and nothing says so.

**Test.** `test_going_back_keeps_the_start_and_the_keys_of_a_source_that_the_savepoint_lacks` in `python/tests/test_sources_read_again.py`.
