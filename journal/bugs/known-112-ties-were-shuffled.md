# known-112: a backfill shuffled one key's records of the same time

**Found by** the test of the manual's caveats at dd40b911.

**Showed.** Eight payments in one second were counted as 1, 4, 3, 2, 6, 8, 7, 5.

**Cause.** Ties went by a hash.

**Fix.** They go by the row's number in its file, and then by the hash. The order of the files still makes no difference.

**Cost.** 16 more bytes a row in the sort. Ties that span two files may still change places.

**Test.** The case "ties" in `python/tests/test_backfill_files.py`.
