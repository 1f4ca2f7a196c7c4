# clients-212: a CSV cell for Python's `bytes` was decoded as base64

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** DuckDB's blob `card0042` became six other bytes.

**Cause.** The cell was passed on as JSON text, in which bytes are base64.

**Fix.** Python refuses a CSV cell for bytes. Rust, whose JSON takes text as it is, refuses one with `\x` in it.

**Cost and limits.** Bytes need Parquet or JSON lines.

**Test.** In `python/tests/test_backfill_exports.py`: a case of `test_a_cell_with_two_readings_is_refused`.
