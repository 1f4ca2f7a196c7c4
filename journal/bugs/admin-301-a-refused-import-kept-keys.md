# admin-301: an erasure missed what a refused import had uploaded

**Found** by the test of the operator's tools at 3acd9cf2.

**Showed.** `tarn erase` said that no checkpoint had the key, but the import's objects had every key.

**Cause.** An import's tick follows its savepoint's epoch, and pruning removes only earlier ticks.

**Fix.** An erasure lists the store, takes a checkpoint, and removes what it had listed with a later tick. Cleaning up at the refusal would miss an import that is killed.

**Cost and limits.** One more listing in each erasure.

**Test.** `test_an_erasure_removes_what_a_refused_import_has_left`.
