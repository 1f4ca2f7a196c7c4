# history-3: CSV's quoted empty text became a null

**Found by** the test of backfills from files at dd40b911.

**Showed.** The live job counted the payment again.

**Cause.** The parser hid the quotes.

**Fix.** `""` is empty text, unless the whole header is in quotes, which shows that the writer quotes its nulls too. pandas writes both in the same way, so the boundary takes empty text and a null for the same.

**Cost.** None.

**Test.** The case "quoted empty text" in `python/tests/test_backfill_files.py`.
