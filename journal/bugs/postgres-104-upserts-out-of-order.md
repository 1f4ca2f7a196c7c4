# postgres-104: upserts that were valid in their order failed the job

**Found by** the test of the PostgreSQL sink at dd40b911.

**Showed.** One guest left a seat and another took it. A unique constraint failed the job at every start.

**Cause.** The statement sorted by the primary key.

**Fix.** See [postgres-103](postgres-103-a-replaced-upsert-was-not-set-aside.md).

**Cost.** See there.

**Test.** `random_batches_have_the_effect_of_a_transaction_for_each_record` in `tarn-connectors/tests/postgres/one_by_one.rs`.
