# serving-14: a Hudi table was read with the files that it had replaced

**Found by** the test of features and serving at dd40b911.

**Showed.** 500 cents for 300.

**Cause.** Its mark is a hidden folder, and was not known.

**Fix.** That of [history-9](history-9-delta-by-a-pattern.md).

**Cost.** None beyond that.

**Test.** The case "hudi" in `python/tests/test_backfill_files.py`.
