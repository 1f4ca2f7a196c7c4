# clients-806: a primary key of two columns is silently read as one of them

**Found by** a test with the real connector, PostgreSQL and Kafka, at ab14c33d.

**Showed.** A table had `PRIMARY KEY (tenant, key)`, and the job gave `int` as its key's type by mistake. Nothing was refused. Two rows of one tenant became one, and the deletion of the older took the newer away.
When the second column was called `name`, the job stopped at its first message, as it should. A second column called `timestamp` was dropped too, and with `(name, value)` the job's key was the `value` alone.

**Cause.** `Row::as_key` in `format/debezium/mod.rs` hands all the key's columns to the type. `Row::scalar` in `format/row/scalars.rs` then follows a backfill's rules, by which `key` and `timestamp` are no part of a value, and `value` stands for the whole.
`Events::key_in` checks for a column that is left over only if the type has named fields.

**Fix.** A key of several columns is refused if the job's type has asked for a single value.

**Test.** `test_a_key_of_two_columns_…` in `python/tests/test_debezium_rows.py`.

**Cost.** Such a job stops, and had merged rows.
