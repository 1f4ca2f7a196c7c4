# core-507, clients-511 and tools-508: a named write's key went by the run

**Found by** the tests of the core, of clients and of the tools, at f3504233.

**Showed.** A job that started afresh charged 20 payments again. A job that went on from its shadow's savepoint made a waiting call under the shadow's key.

**Cause.** Named ids were salted with the random number of the first start, and not with the job's name as the manual said. A waiting call stored its finished id.

**Fix.** A new job and a backfill salt named ids with the job's name. The record of a job from format 28 or earlier says that it keeps its salt, and a move by savepoint carries that over. A call that waits in another job's savepoint gets its id and request afresh at the import.

**Cost.** The control record has three more fields. Two deployments of one name now share keys.

**Tests.** `crates/tarn/tests/bank`, `python/tests/test_owners_of_writes.py`, and `a_job_of_format_28_keeps_the_keys_of_its_named_writes_and_a_shadow_its_writes`.
