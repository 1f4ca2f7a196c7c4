# tools-6: a rescale spread the broadcast state of a task that had been given up

**Found by** the test of savepoints and backups, at dd40b911.

**Showed.** After `tarn recover` and a rescale, 58 of the sound tasks' 150 cards were no longer declined.

**Cause.** A new task took the first copy that it met, and after a waiver the copies differ.

**Fix.** An emptied copy gets every later change, so it is a subset of the others. A task inherits the largest copy among its forebears.

**Cost.** None. The emptied task still lacks the earlier entries until a rescale gives it a sound forebear, and a savepoint still takes the first task's copy.

**Test.** `broadcast_state_is_inherited_from_a_whole_copy_...` in `tarn/src/task/tests.rs`.
