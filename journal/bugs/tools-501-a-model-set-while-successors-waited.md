# tools-501: new code took over though it could not load a model that had been set while it waited

**Found by** a test of the operator's tools on the real programs, at f3504233.

**Showed.** `tarn upgrade` said that the new version was running, and there was no output.

**Cause.** A waiting worker loaded the models once, and is no member that `tarn model set` would ask.

**Fix.** It loads them again in each round of its wait, exits if it cannot, and says which revision of the choices it has. The leader counts only those with the present one, and sets no model while the job stops.

**Cost.** A waiting worker of a job with models reads one more record every two silences. One that cannot fetch a file still counts as ready.

**Test.** `test_waiting_workers_that_cannot_load_a_new_model_do_not_take_over`, in `python/tests/test_model_set.py`.
