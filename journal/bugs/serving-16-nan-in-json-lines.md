# serving-16: `NaN` in JSON lines was refused without being named

**Found by** the test of features and serving at dd40b911.

**Showed.** The message gave only a column's number.

**Cause.** It was the parser's own.

**Fix.** It shows what the line has there.

**Cost.** None.

**Test.** The case "not a number" in `python/tests/test_backfill_files.py`.
