# record-1: a rollback changed the id of a call whose key was chosen by chance

**Found by** the check of clients' requests at dd40b911.

**Showed.** A lookup was keyed by an earlier lookup's answer, and all workers were killed four times. In two runs, 52 and 28 payments were charged under two idempotency keys.

**Cause.** A call's id hashed the record's present key, and a call leaves before the step that chose that key is final. The key was there because a lineage had 64 bits, so two of ten billion calls would probably have shared one.

**Fix.** A lineage has 64 more bits, its *root*, from the hash of its message, pair or window. The root takes the key's place in the id. A lineage that an earlier format stored has none, so its waiting call keeps its id. It takes a root from its key when it leaves that.
Savepoints have the root of each timer.

**What is left** is [record-204](record-204-the-way-changes-the-call-id.md), where chance changes the record's way and not only its key.

**Cost.** Eight more bytes for each record in a frame on the way to a lookup or a reply. A timer or a waiting record there stores 32 bytes of lineage, where it had 8 or 24. The time was not measured.

**Tests.** `a_rollback_keeps_the_id_of_a_call_whose_key_was_chosen_by_chance`, in `crates/tarn/tests/jobs/lookups.rs`, and those in `crates/tarn/src/step/lineage/cause.rs`.
