# A test run's faults kept timeouts from ever passing

**Symptom.** A `TestRun` with faults, which is Python's default, waited for good for a schema id that the registry denies, and for a lookup that hangs.

**Cause.** Both waits go by the real clock, and a new primary rightly begins them anew. `step_until` takes a step every millisecond, and seven steps in sixteen had a crash or a rollback.

**Fix.** Once a crash has interrupted a task's wait, no other is injected until that task has had an answer. Injecting none in idle steps would be simpler, but a test that sends retries meanwhile would still have waited for good.

**Tests.** `registries::faults_do_not_keep_a_denied_id_waiting`, and `test_faults_do_not_keep_lookups_from_timing_out` in Python.
