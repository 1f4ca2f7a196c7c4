# admin-205: an erasure did not speak of the run before a move

**Found** by the test of the operator's tools at 0ad24a04.

**Showed.** After a move by `--from`, it said that no checkpoint had the key. The retired run's still did.

**Cause.** The new control store knew nothing of that run's files.

**Fix.** The move adds `earlier-run` to the list of disks, so an erasure names it and fails until it is called wiped. Deleting those checkpoints was turned down: they may be in another store, and the old workers' folders would remain.

**Cost and limits.** One more step at the first erasure after a move. Moves under earlier releases are not known.

**Test.** `an_erasure_names_what_the_run_before_a_move_has_left`.

**Still open, as fixes-306.** A job on the embedded log that goes to another folder retires nothing, since it has a new log. The first run's checkpoints are then not named, even in the same store. Naming every savepoint's origin was turned down: each trial start would have to call a live job wiped.
