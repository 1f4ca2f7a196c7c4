# clients-402: a request's recurring timer barred every upgrade of a Python job

**Found by** the test of clients and connectors at 52b77b7e. No release has it.

**Showed.** A stage behind an endpoint had a timer that set another. Any upgrade failed with "cannot decode a Bytes", and the old script could not start again.

**Cause.** The fix of [record-211](record-211-a-recurring-timer.md) keeps a chain of its own among the stage's collections. The check of inherited state read every chain as one of Python's.

**Fix.** It reads only values, lists and maps.

**Cost.** None.

**Test.** `python/tests/test_recurring_timers.py`.
