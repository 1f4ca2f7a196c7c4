# postgres-102: an upsert ended at a row that a trigger would have refused

**Found** by the test of the PostgreSQL sink at dd40b911.

**Showed.** A trigger refused older versions. After 1, 2, 9 and 3 the row was at 3, and nothing was refused.

**Cause.** `DISTINCT ON` kept only a key's last record in each statement.

**Fix and cost.** See [postgres-103](postgres-103-a-replaced-upsert-was-not-set-aside.md).

**Test.** `a_batch_of_upserts_has_the_effect_of_its_records_one_by_one`, in `tarn-connectors/tests/postgres.rs`.
