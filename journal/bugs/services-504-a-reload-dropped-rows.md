# services-504: a reload dropped rows whose key is in the value

**Found by** a test with a real broker that compacts within seconds.

**Showed.** Six of twelve limits were gone, though no key had been deleted.

**Cause.** Compaction keeps one message for each of the messages' keys.

**Fix.** Only a source whose format takes the table's key from the message's is loaded again.

**Test.** `test_a_table_is_loaded_again_only_if_…` in `python/tests/test_tombstones.py`.

**Cost.** Other jobs are refused after a long stop.
