# postgres-107: an upsert failed on a primary key with `INCLUDE`

**Found by** the test of the PostgreSQL sink at dd40b911.

**Showed.** The job failed, since no constraint matched `ON CONFLICT`.

**Cause.** All the index's columns were taken for the key.

**Fix.** The key is read from the constraint.

**Cost.** None.

**Test.** `columns_that_an_upsert_leaves_out_...` in `tarn-connectors/tests/postgres/values.rs`.
