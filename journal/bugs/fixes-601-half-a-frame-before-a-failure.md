# fixes-601: a table's writer committed half a frame before it failed the job

**Found by** the test of the fix of fixes-202, before its release.

**Showed.** A table with a trigger refused a row of a job without dead letters. Code that left the row out then failed its replay.

**Cause.** The records before a refused one were committed, so that it could be tried in a new transaction.

**Fix.** Without dead letters that is done only if the constraint is another table's, as a history's is. The table's partitions count as itself.

**Cost.** If another table refuses the record in the new transaction too, a filter still cannot resume the job. Dead letters or a change to that table can.

**Test.** `without_dead_letters_a_tables_own_refusal_...` in `tarn-connectors/tests/postgres/one_by_one.rs`.
