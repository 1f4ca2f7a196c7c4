# clients-107: `omit_defaults` changed a row's values

**Found by** the test of clients and connectors at dd40b911.

**Showed.** `0` and `False` were stored as NULL and `true`.

**Cause.** msgspec left the fields out, so the columns' defaults were used.

**Fix.** A row has all its fields, at any depth (`python/tarn/_table_rows.py`).

**Cost.** One more pass over each row, in Python.

**Test.** `test_a_valid_row_is_written` in `python/tests/test_postgres.py`.
