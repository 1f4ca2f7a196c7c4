# postgres-104: upserts that were valid in their order failed the job

**Found** by the test of the PostgreSQL sink at dd40b911.

**Showed.** One guest left a seat and another took it. A unique constraint failed the job at every start.

**Cause.** The statement sorted by the primary key.

**Fix and cost.** See [postgres-103](postgres-103-a-replaced-upsert-was-not-set-aside.md).

**Test.** `upserts_keep_their_order_and_may_spell_a_key_in_two_ways_without_dead_letters`, in `tarn-connectors/tests/postgres.rs`.
