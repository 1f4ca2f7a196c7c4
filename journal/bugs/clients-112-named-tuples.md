# clients-112: a named tuple could not be written to a table

**Found by** the test of clients and connectors at dd40b911.

**Showed.** It was a dead letter, for having no named fields.

**Cause.** It became a list, as did a record with `array_like`.

**Fix.** A row gets its fields by name. A named tuple inside a row stays a list.

**Cost.** None.

**Test.** `test_a_valid_row_is_written` in `python/tests/test_postgres.py`.
