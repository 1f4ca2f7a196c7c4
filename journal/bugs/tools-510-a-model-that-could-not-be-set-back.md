# tools-510: a model on which a stage failed could not be set back

**Found by** a test of the operator's tools on the real programs, at f3504233.

**Showed.** The job failed at each start, and `tarn model set` refused a job that had failed.

**Cause.** It took every job that had ended for one without workers.

**Fix.** A failed job's workers try and load the file like any others, and the choice counts from the next start.

**Cost.** None.

**Test.** `test_a_model_on_which_the_job_has_failed_can_be_set_back`, in `python/tests/test_model_set.py`.
