# serving-17: a title, or an empty cell, was reported as a missing field

**Found by** the test of features and serving at dd40b911.

**Showed.** "Object missing required field", though the file had that column.

**Cause.** No header was checked as such, and an empty cell is left out in case its field has a default.

**Fix.** The check of [serving-11](serving-11-a-row-taken-for-a-header.md) shows the first line and the fields. The other message says that the cell is empty.

**Cost.** None.

**Test.** The case "a title" and the case "an empty cell" in `python/tests/test_backfill_files.py`.
