# tools-6: a task that had been given up lacked the broadcast state

**Found by** the test of savepoints and backups, at dd40b911.

**Showed.** After `tarn recover`, the lost task's cards were no longer declined. After a rescale, neither were 58 of the sound tasks' 150.

**Cause.** The task started with no copy, and a new task took the first copy that it met.

**Fix.** A task that is given up takes the copy of a sound task of its vertex, both in a restore and while reshaping (`salvage/siblings.rs`). A task inherits the largest copy among its forebears.

**Cost.** It downloads that task's whole state. If the job was not stopped, a change that had reached only the lost task at the checkpoint is missing from it.

**Test.** `test_a_task_that_is_given_up_gets_the_broadcast_state_of_the_others`, in `python/tests/test_going_back.py`.
