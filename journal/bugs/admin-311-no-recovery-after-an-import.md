# admin-311: a Kafka job that began by an import could not recover its record

**Found** by the test of the operator's tools at 3acd9cf2.

**Showed.** With etcd restored, it always said that the stores did not answer.

**Cause.** Its claims were looked for in generation 0, and its first pins are of a later one.

**Fix.** The pin of the claims counts in every generation.

**Cost and limits.** None.

**Test.** `the_claim_of_a_run_that_began_in_a_later_generation_is_found_without_its_record`.
