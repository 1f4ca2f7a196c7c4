# history-4: an empty cell did not give a text field its default

**Found by** the test of backfills from files at dd40b911.

**Showed.** A training feature was 0 for 1, and the live job counted the row again.

**Cause.** The cell was taken for empty text, though the message had lacked the field.

**Fix.** The first such cell of each column is read in both ways. If the job's type makes two different records of it, the file is refused, and `--null` says which is meant.

**Cost.** Those files need the flag.

**Test.** The case "a default or empty text" in `python/tests/test_backfill_files.py`.
