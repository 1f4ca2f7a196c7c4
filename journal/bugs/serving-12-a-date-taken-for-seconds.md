# serving-12: `--time` took 20300131 for seconds since 1970

**Found by** the test of features and serving at dd40b911.

**Showed.** Payments that were days apart came within seconds.

**Cause.** A number's unit went by its size alone.

**Fix.** A number of 8, 12 or 14 digits that starts with a date is refused, unless its name tells a unit.

**Cost.** Made-up times of that size need such a name.

**Test.** The case "a date as a number" in `python/tests/test_backfill_files.py`.
