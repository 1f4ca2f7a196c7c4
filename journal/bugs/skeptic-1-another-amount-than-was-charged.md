# skeptic-1: the output showed another amount than was charged

**Found by** a review of the plan to name calls, at 519d9e4a.

**Showed.** A `map` set a charge's amount by the clock, and all workers were killed as the call arrived. In 8 runs of 8 the output had an amount that the service never charged.

**Cause.** A call with a fixed id left at once. The rollback took its step afresh, and the service answered the repeat as it had the first call.

**Fix.** Every call that may write [waits until its step is settled](../settled-calls.md).

**Tests.** `test_no_failure_changes_a_charge_that_has_been_made` in `python/tests/test_charges.py`, and the simulator's `--calling`.
