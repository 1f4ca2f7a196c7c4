# A rollback changes the id of a call whose key was chosen by chance (open)

**Found by** the check of clients' requests at dd40b911.

**Showed.** A lookup was keyed by an earlier lookup's answer, and all workers were killed four times. In two runs, 52 and 28 payments were charged under two idempotency keys.

**Promise.** `CallId`: "no error, takeover or rollback changes it".

**Steps.** Run `source.key_by(id).lookup(route).key_by(bank).lookup(charge).sink` on three workers and Kafka. `route` picks one of four banks at random. `charge` is asked only the payment's id, and notes it with its `idempotency_key`.
Send 2,000 payments a second, kill all three workers together four times, and count the keys of each payment.

**Cause.** A call's id hashes the record's present key, and a call leaves before the step that chose that key is final.

**Not chosen.** Leaving the key out. A lineage has 64 bits, so by the birthday bound, two of ten billion calls would probably share an id, with no fault at all. That needs a wider lineage first, in every frame, timer and savepoint.

**Test.** `a_rollback_keeps_the_id_of_a_call_whose_key_was_chosen_by_chance`, in `crates/tarn/tests/jobs/lookups.rs`, is expected to fail.
