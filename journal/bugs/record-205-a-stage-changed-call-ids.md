# record-205: one more filter before a lookup changed every call's id

**Found by** the check of clients' requests at 0ad24a04.

**Showed.** A job went back to a savepoint, with a `filter` added. Its eleven payments had 21 idempotency keys.

**Cause.** Every stage scrambled its records' lineages, even one that cannot give two records for one.

**Fix.** A stage's first result has its record's lineage. Later results and timers go by the stage's name, so that those of two stages in a row differ, and so do windows.
A merge changes nothing, unless the graph shows that one record may come by both sides. Then the second side gets new lineages.

**What that left.** Renaming a stage changes the ids of its second and later results, and so does a new merge of two copies of a stream for the second copy. Something must tell such results apart, and a stage has only its name and its place.
By place, every added stage would change them. A lookup's own name has always been a part of its ids.

So a write after such a stage is now [named by its author](../named-calls.md), and one without a name stops the job. Only calls that read still have those ids.

**Cost.** Ids have changed once more. Calls that wait keep theirs.

**Tests.** `nor_does_a_flat_map_a_stage_with_state_or_a_merge` and `no_two_records_of_a_random_job_share_an_id`, in `crates/tarn/tests/jobs/call_ids.rs`. `call_names.rs` beside it renames every stage.
