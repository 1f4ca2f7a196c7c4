# clients-809: an upsert refuses every record whose key's field has capitals

This bug is open.

**Found by** a test with the real PostgreSQL, at ab14c33d.

**Showed.** A table was made with `cardId int PRIMARY KEY`, without quotes. Each upsert of a record with `cardId` went to `tarn_refused`, since it had no field "cardid". The same record was written by an insert.
[The manual](../../docs/postgres.md#columns) says that a field goes to the column of its name in lower case, and makes no exception. Only [sql-514](sql-514-capitals-for-postgresql.md) names this one.

**Cause.** `Target::insert` in `postgres/rows.rs` looks for the key among the fields as they are spelt. `with_sorted_keys` and `as_given` in `row_keys.rs` rely on that.

**Likely fix.** Find the key's fields with `column_for` in all three, or name the exception in the manual.

**Test.** `test_an_upserts_key_goes_to_…` in `python/tests/test_known_issues_clients_8.py`, which is expected to fail.
