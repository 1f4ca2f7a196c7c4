# sql-514: `cardId` could not be written to the table that the same words had made

Found by a test of SQL jobs against DuckDB, at f3504233.

**Showed.** The job failed for a missing column.

**Cause.** PostgreSQL had lowered the name, and the sink matched it exactly.

**Fix.** A field with no column of its own name goes to that of its name in lower case. Lowering names in SQL instead would have broken tables whose columns are in quotes. An upsert's key must still have its exact name.

**Test.** `test_a_valid_row_is_written` in `test_postgres.py`.
