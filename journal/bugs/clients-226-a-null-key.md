# clients-226: a null key was `b"null"` in a backfill

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** `WithMetadata` gave those four bytes.

**Cause.** A key that was no text was written as JSON.

**Fix.** A null key is no key.

**Cost and limits.** None.

**Test.** In `python/tests/test_backfill_exports.py`: `test_a_null_key_is_none`.
