# admin-312 and admin-314: after Ctrl-C, other code changed defaults and keys unseen

**Found** by the test of the operator's tools at 3acd9cf2.

**Showed.** A higher version with another default raised a card's limit. One whose key went from `int` to `tuple[str, int]`, or to `str` without a hint, never found its state.

**Cause.** Defaults and unhinted keys were checked only while reshaping. Hints were compared as sets of names.

**Fix.** A task that restores other code's checkpoint checks its defaults, and notes the types of its keys (`worker/checkpoint/other_code.rs`). A name in a hint counts only in its place.

**Cost and limits.** Only the first 2,048 rows of a task are read, so a stage or a map with none among those is not checked. Nor is broadcast state. A job with unhinted keys of several types may need a hint before fixed code runs.

**Tests.** The tests `test_a_job_that_was_not_stopped_…` and `test_a_start_refuses_another_type_of_key_…`, in `test_going_back.py`.
