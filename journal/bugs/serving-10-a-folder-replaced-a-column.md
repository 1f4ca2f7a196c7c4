# serving-10: a folder `date=...` replaced the column `DATE`

**Found by** the test of features and serving at dd40b911.

**Showed.** All of a day's payments happened at midnight.

**Cause.** The two names were compared exactly.

**Fix.** They are compared as columns and fields are. Two columns that fit one field are refused.

**Cost.** None.

**Test.** The case "a folder like a column" and the case "two spellings" in `python/tests/test_backfill_files.py`.
