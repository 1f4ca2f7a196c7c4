# history-6: the year 9999 was read as 1816

**Found by** the test of backfills from files at dd40b911.

**Showed.** Spark's INT96 for "no end" became a day in 1816.

**Cause.** Arrow reads INT96 as 64 bits of nanoseconds, which wrap.

**Fix.** A column that has such a time is read in microseconds. The last day of 9999, which had been refused in any file, is read too.

**Cost.** INT96 columns are read twice. One that has such a time loses any nanoseconds.

**Test.** The case "the end of time" and the case "the last day" in `python/tests/test_backfill_files.py`.
