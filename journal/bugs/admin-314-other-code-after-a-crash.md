# admin-312 and admin-314: after Ctrl-C, other code changed defaults and keys unseen

**Found** by the test of the operator's tools at 3acd9cf2.

**Showed.** A higher version with another default raised a card's limit. One whose key went from `int` to `tuple[str, int]`, or to `str` without a hint, never found its state.

**Cause.** Defaults and unhinted keys were checked only while reshaping. Hints were compared as sets of names.

**Fix.** A task that restores other code's checkpoint checks its defaults, and notes the types of its keys (`tarn-worker/src/restore/other_code.rs`). A name in a hint counts only in its place.

**Wrong guesses.** At first only 2,048 rows of a task were read, and no broadcast state. And every error was dropped, so that fixed code could get past a bad value.
That also dropped the error of a key that did not fit a new hint (admin-404, found by the test of the operator's tools at 52b77b7e). Now every key is checked, and no value but those of broadcast state, which is loaded whole anyway.

**Cost.** Other Python code reads all of a task's rows before it resumes after a crash. It decodes each key, unless its type is declared and no hint has changed.
On a crowded machine, a test of this fix at 12dd8b33 waited 40 s for 600,000 unhinted entries of maps, and over 150 s for three million, where the same script started in 7 s (fixes-1004). It enters the interpreter for each row; doing so for many at once was not tried.

**Tests.** The tests `test_a_job_that_was_not_stopped_…` and `test_a_start_refuses_another_type_of_key_…`, in `test_going_back.py`.
