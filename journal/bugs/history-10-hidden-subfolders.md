# history-10: files in `_staging` were read

**Found by** the test of backfills from files at dd40b911.

**Showed.** Every row counted twice.

**Cause.** Only a file's own name was looked at.

**Fix.** Such a folder is passed over, with a note, unless the user has named it or it is a partition.

**Cost.** None.

**Test.** The case "a hidden folder" in `python/tests/test_backfill_files.py`.
