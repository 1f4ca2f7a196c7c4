# serving-11: a file of one bare row was dropped

**Found by** the test of features and serving at dd40b911.

**Showed.** 999 rows of 1,000 were read, with success.

**Cause.** A header was checked only by way of the rows after it.

**Fix.** Each file's columns are bound once: the format reads the first row, or an empty one, while Tarn notes the names that it asks for. A first line that fits no field, or is alone and has numbers or times, is refused.

**Cost.** One more exchange with a worker for each file.

**Test.** The case "one bare row" in `python/tests/test_backfill_files.py`.
