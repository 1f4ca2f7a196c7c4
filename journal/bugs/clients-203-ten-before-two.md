# clients-203: `data_10` was read before `data_2`

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** DuckDB split a sorted export into twelve files, and older rows of a table won.

**Cause.** Names were sorted as bytes.

**Fix.** Numbers are compared as numbers where names differ only in those, and in length. Doing so in all names [was wrong](fixes-301-what-the-fixes-to-files-broke.md).

**Cost and limits.** Files whose numbers differ in length come in another order than in dd40b911.

**Test.** In `python/tests/test_backfill_exports.py`: `test_the_tenth_file_comes_after_the_ninth`.
