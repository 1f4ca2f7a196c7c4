# A fresh start revoked a run that had given its output up

**Found** by reading the fix of stores-1.

**Showed.** A job had moved on to another output, and its former one was created again. A new run of the same name on that topic took the first run's claim.

**Cause.** Pins are copied to each generation, so the first run still seemed to write the topic.

**Fix.** A copy says whether its generation writes the topic.

**Cost and limits.** A field in a pin, in stored format 25.

**Test.** `a_run_that_has_given_an_output_up_keeps_its_claim_when_another_takes_that`.
