# clients-213: Excel's `4.00012E+15` was taken for a card

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** Two cards became one key.

**Cause.** Any cell would do for text.

**Fix.** A CSV cell of that form is refused for text.

**Cost and limits.** Such text needs Parquet or JSON lines.

**Test.** In `python/tests/test_backfill_exports.py`: a case of `test_a_cell_with_two_readings_is_refused`.
