# clients-106: one bad record had valid rows refused under a deferred constraint

**Found by** the test of clients and connectors at dd40b911.

**Showed.** A trigger added the parent of a deferred foreign key. Beside one bad record, up to nine good ones were refused.

**Cause.** The second try made all constraints immediate.

**Fix.** Deferred constraints are checked after each statement, and deferred again, in the first try too. So the outcome does not depend on where commits fall.

**Cost.** A deferred constraint can no longer span two records. That had worked only if they fell into one commit.

**Test.** `random_batches_have_the_effect_of_a_transaction_for_each_record` in `tarn-connectors/tests/postgres/one_by_one.rs`.
