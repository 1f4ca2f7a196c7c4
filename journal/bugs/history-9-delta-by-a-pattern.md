# history-9: a Delta table was read through a pattern

**Found by** the test of backfills from files at dd40b911.

**Showed.** Its removed files counted too.

**Cause.** Its mark was looked for only among the files that matched.

**Fix.** Every folder above each file is checked for the marks of Delta, Hudi, Iceberg and Spark's streams.

**Cost.** In a bucket, four listings for each folder that is no partition.

**Test.** The case "delta" and the case "iceberg" in `python/tests/test_backfill_files.py`.
