# tools-3: after a move, a lookup calls again with another `Idempotency-Key`

**Found** by the test of savepoints at dd40b911.

**Showed.** A payment that waited in a savepoint was charged twice after the job moved to another folder.

**Cause.** Call ids were salted with the instance, and a new control store draws a new one.

**Fix.** The salt is in the record and in savepoints. A new run of the same name takes it over. A source that `--start-at` moves within the same stream keeps its lineages, and in another stream it draws new ones.

**Cost and limits.** Two copies of one name from one savepoint share the ids of the calls that they share. With `--import` alone there is no saved source, so its records get new ids.

**Tests.** `test_a_call_keeps_its_id_through_a_move_but_not_in_a_shadow`.
