# core-2: two drains were both accepted with one host to spare

**Found by** the test of the core under faults, at dd40b911.

**Showed.** Both workers were leaving, and neither drain ended.

**Cause.** The leader looked for room in the record, which shows a drain only once the worker has reported it.

**Fix.** It also counts the workers that it has asked to leave, and those whose reports say that they are leaving.

**Cost.** None.

**Test.** `a_drain_that_its_worker_has_yet_to_hear_of_...` in `tarn-cli/tests/cli/operations.rs`.
