# clients-227: a failed export and a broken link passed in silence

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** An empty file in gzip counted as a stream with no rows. A link to an unmounted disk was left out of its folder.

**Cause.** Emptiness went by the file's size, and the store's listing drops such links.

**Fix.** Emptiness goes by the contents, and a broken link is refused.

**Cost and limits.** A local folder is walked twice.

**Test.** In `python/tests/test_backfill_exports.py`: `test_a_failed_export_and_a_broken_link_are_refused`.
