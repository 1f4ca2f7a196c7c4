# clients-206: JSON and booleans arrived as text

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** Parquet's JSON type for `Any`, and CSV's `false` for `bool | str`, gave strings. The string `false` is true in Python.

**Cause.** Only numbers were seen as a second reading of a cell, and the JSON type was ignored.

**Fix.** A JSON column is parsed. A CSV cell that could be a boolean or JSON is refused for a field of no one type.

**Cost and limits.** Such CSV files need a type.

**Test.** In `python/tests/test_backfill_exports.py`: `test_a_column_of_json_is_json`, and a case of `test_a_cell_with_two_readings_is_refused`.
