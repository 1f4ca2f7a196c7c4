# postgres-102: an upsert ended at a row that a trigger would have refused

**Found by** the test of the PostgreSQL sink at dd40b911.

**Showed.** A trigger refused older versions. After 1, 2, 9 and 3 the row was at 3.

**Cause.** Only a key's last record was sent.

**Fix.** See [postgres-103](postgres-103-a-replaced-upsert-was-not-set-aside.md).

**Cost.** See there.

**Test.** `random_batches_have_the_effect_of_a_transaction_for_each_record` in `tarn-connectors/tests/postgres/one_by_one.rs`.
