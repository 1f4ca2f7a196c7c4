# clients-809: an upsert refuses every record whose key's field has capitals

**Found by** a test with the real PostgreSQL, at ab14c33d.

**Showed.** A table was made with `cardId int PRIMARY KEY`, without quotes. Each upsert of a record with `cardId` went to `tarn_refused`, since it had no field "cardid". The same record was written by an insert.
[The manual](../../docs/postgres.md#columns) says that a field goes to the column of its name in lower case, and makes no exception. Only [sql-514](sql-514-capitals-for-postgresql.md) names this one.

**Cause.** `Target::insert` in `postgres/rows.rs` looks for the key among the fields as they are spelt. `with_sorted_keys` and `as_given` in `row_keys.rs` rely on that.

**Fix.** All three go by the column that a field fills. The query that spells a key is now given the fields under their columns' names too.

**Test.** `test_an_upserts_key_goes_to_the_column_of_its_name_in_lower_case` in `python/tests/test_postgres.py`.
