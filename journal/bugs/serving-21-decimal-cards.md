# serving-21: a column of decimals was taken for text

**Found by** the test of features and serving at dd40b911.

**Showed.** The card "0042" had been exported as DECIMAL(38, 0), and so had no history.

**Cause.** Any decimal passed for text, since amounts are often text in messages.

**Fix.** Only one with a fraction does. A whole one is refused, like any other number.

**Cost.** Such a column must be exported as text.

**Test.** The case "a decimal" in `python/tests/test_backfill_files.py`.
