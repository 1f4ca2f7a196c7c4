# A test waits for a snapshot in a task that has no budget left (fixed)

**Showed.** `copies::the_last_complete_checkpoint_always_restores` failed with "no progress" after 120 s, in the first of several runs on crowded cores. It was waiting for a snapshot, and no background thread had work.

**Wrong guesses.** A merge that was awaited for ever, or threads starved by their low priority. Either would have left a thread in one of the pools, and the process had none.

**Cause.** Tokio lets a task finish 128 operations without yielding, and then has its channels say "not ready" until it yields. On crowded cores, background work often ends before the test awaits it, so the test never yields.
The tests' `finish` then polled the snapshot's channel in a loop that does not yield either. On a single core it hung again at the first try, and a debugger showed the poll being refused for lack of budget.

Workers await their snapshots, and an import polls each time in a new `block_on`, so only tests were affected.

**Fix.** `finish` polls without a budget. No limit, workload or seed has changed.

**Test.** `an_async_test_that_has_used_up_its_budget_still_gets_its_snapshot`.
