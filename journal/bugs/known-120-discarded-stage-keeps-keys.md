# known-120: a discarded stage kept erased keys

**Found by.** The test of the manual's caveats at dd40b911.

**How it showed.** After "done", a card and its address were in the checkpoints and on both workers' disks.

**Cause.** An upgrade in place only retired the stage's slot. No operator was left that could find a key among its collections, windows and timers.

**Fix.** A task from which a stage with state has gone writes its rows anew, as under `rewrite_state`. So does one that has a slot retired by format 23 or earlier, at its first reshaping. Retiring is deleted.

**Turned down.** A scan in each erasure would stall a task for the whole of it, and would not reach tasks that have no editable stage left.

**Cost.** That upgrade's pause includes a rewrite of those tasks' state; not timed.

**Test.** `test_an_erased_key_is_not_left_in_a_stage_that_was_discarded`.
