# tools-6: a task that had been given up lacked the broadcast state

**Found by** the test of savepoints and backups, at dd40b911.

**Showed.** After `tarn recover`, the lost task's cards were no longer declined. After a rescale, neither were 58 of the sound tasks' 150.

**Cause.** The task started with no copy, and a new task took the first copy that it met.

**Fix.** A task that is given up takes the copy of a sound task of its vertex, both in a restore and while reshaping (`salvage/siblings.rs`). A task inherits the largest copy among its forebears.
If the job was not stopped, that task may have been behind. The changes in between are taken from the frames in their producers' parts, and applied to the copy.

**Cost.** It downloads that task's whole state, and each producer's part. A change is still lost if its producer's part is given up too.

**Test.** `test_a_task_that_is_given_up_gets_the_broadcast_state_of_the_others` and the test after it, in `python/tests/test_going_back.py`.
