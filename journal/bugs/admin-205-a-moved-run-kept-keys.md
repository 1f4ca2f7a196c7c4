# admin-205: an erasure did not speak of the run before a move

**Found** by the test of the operator's tools at 0ad24a04.

**Showed.** After a move by `--from`, it said that no checkpoint had the key. The retired run's still did.

**Cause.** The new control store knew nothing of that run's files.

**Fix.** The move adds `earlier-run` to the list of disks, so an erasure names it and fails until it is called wiped. Deleting those checkpoints was turned down: they may be in another store, and the old workers' folders would remain.

**Cost and limits.** One more step at the first erasure after a move. Moves under earlier releases are not known.

**Test.** `an_erasure_names_what_the_run_before_a_move_has_left`.

**fixes-306.** A job on the embedded log that goes to another folder retires nothing, so the first run's checkpoints were not named, even in the same store. An import now looks for the markers of the savepoint's run in its own store.
So a trial start with the live job's name and `--checkpoints` must call that job wiped before an erasure succeeds. The test is `test_an_erasure_names_an_earlier_run_in_the_same_store`.
