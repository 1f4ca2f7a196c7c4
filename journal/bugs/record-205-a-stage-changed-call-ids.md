# record-205: one more filter before a lookup changed every call's id

**Found by** the check of clients' requests at 0ad24a04.

**Showed.** A job went back to a savepoint, with a `filter` added. Its eleven payments had 21 idempotency keys.

**Cause.** Every stage scrambled its records' lineages, even one that cannot give two records for one.

**Fix.** `map`, `try_map` and `filter` leave a lineage as it is, as `split` did.

**What is left.** A `flat_map`, a stateful stage or a merge that is added or removed still changes the ids. If such a stage's first result kept its lineage, the second results of two stages in a row would share one. Telling those apart by the stages' names would change the ids at each renaming instead.

**Cost.** None.

**Test.** `a_map_or_a_filter_more_changes_no_id`, in `crates/tarn/tests/jobs/call_ids.rs`. `a_flat_map_more_changes_no_id` is expected to fail.
