# clients-301: a repeated call turned a charge into a refusal

**Found by** the test of clients and connectors at 3acd9cf2.

**Showed.** A worker was killed while five charges were under way. The service made them all, and answered the repeats with 409, as is usual while a key's first request is still being worked on. The output said that all five were refused.

**Cause.** `Http` took every 409 for final.

**Fix.** A 409 with `Retry-After`, and a 425, are tried again like a 429. Any other 409 to a POST is tried again while an earlier attempt may still be running: for one timeout after a failed attempt's call began, or after the task's primary went live. If it lasts that long, it is the answer.
At first that held for all of a new primary's calls, since its predecessor may have made any of them in a step that was lost.

**Not chosen.** Trying every 409 again, which would make each true conflict wait out its timeout.

**Cost.** In the first timeout after a takeover or a rollback, a true 409 waits for the end of that time, and its key's records wait behind it.
The test of clients and connectors at 52b77b7e measured 12 to 18 s without output, with a timeout of 15 s and a true 409 for one call in five (clients-405).
That was so after every start, and later after any start of a job that had once rolled back. Now that [no write is made in a step that can be lost](../settled-calls.md), only the calls that a primary inherits are doubted.
New calls are doubted too in a job that has had an import or a waiver, unless it goes on from a stop.
For an inherited call the wait must stay: a true 409 and one for a call that is under way can be the same bytes, and only waiting tells them apart.

**Tests.** `a_conflict_is_final_unless_an_earlier_attempt_may_be_its_cause`, in `crates/tarn/tests/jobs/http.rs`, and `python/tests/test_conflicts.py`.
