# serving-18: a zipped file was said not to be UTF-8

**Found by** the test of features and serving at dd40b911.

**Showed.** The advice could not help.

**Cause.** Any zero byte was blamed on the encoding.

**Fix.** Zip, tar, Excel, Avro, Arrow and the other compressions are known by their first bytes, and named.

**Cost.** None.

**Test.** The case "zip" in `python/tests/test_backfill_files.py`.
