# limits-509: a Python lookup keeps the request of every call that has timed out, so a service that hangs takes a worker to four times its memory

**Found by** a test of real processes at the limits of load and data, at f3504233.

**Promise.** guarantees.md: "A worker stays within its `memory` setting plus 128 MiB". While a service is away, "Lookups time out after their full timeout".

**Trigger.** An `async def` service hangs. 2,500 requests of 400 kB time out, no more than 40 at a time. `--memory 256MiB`.

**Expected** at most 384 MiB. **Got** 1,008 MiB, and still 990 MiB with no call under way.

**Repeats.** 2 of 2. The control's service raises an error, and its calls time out too: 38 MiB.

**Cause.** python/tarn/lookups.py, `_watched`, keeps the `CancelledError` in its local `value` as it throws it. The error's traceback holds that frame and the service's, with the request. That cycle waits for the collector, whose threshold is 50,000 (limits-508). About 2,500 requests pile up between two collections.

**Fix.** `_watched` clears its `value` after each turn.

**Elsewhere.** Whatever the service's own frames hold stays too, such as buffers and open connections.

**Test.** `test_a_call_that_has_timed_out_is_freed_without_the_collector`, which failed before.
