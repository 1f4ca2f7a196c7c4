# tools-601: going back gives new idempotency keys to the writes of a source that the savepoint lacks

**Found by** a test of the operator's tools with real processes, at 446ea3de. It is open.

**Showed.** An upgrade added a source of refunds, with a write that has no `id`. The job went back to a savepoint from before that, with the same code and `--yes`. The refund was paid again under another key, though the question had said that a write keeps its key. With a savepoint that has the source, it keeps it.

**Cause.** A message's lineage has its source's origin in it. For a source with no forebear that is the new generation (`tarn-worker/src/restore/rescale.rs`, `sift`). `consent::require` compares only whether lookups have ids.

**Likely fix.** Give such a source the origin that it has in the job's last checkpoint, if the stream is the same. Otherwise say that a service may act twice, and ask for `--go-back`.

**Test.** `test_the_writes_of_a_source_that_a_savepoint_lacks_keep_their_keys_in_going_back` in `python/tests/test_known_issues_tools_recovery.py`, which is expected to fail.
