# admin-204: a killed import left the state on a coordinator's disk

**Found** by the test of the operator's tools at 0ad24a04.

**Showed.** Another coordinator made the import. An erasure then said done, and the first one's folder still had every key.

**Cause.** Only the next import removed that folder.

**Fix.** A coordinator removes it at each start, and after each attempt.

**Cost and limits.** The folder of a killed `import-share` is still the operator's to remove, as is that of a coordinator which never returns.

**Test.** In `python/tests/test_backfill_exports.py`: `test_a_start_removes_what_a_killed_import_has_left`.
