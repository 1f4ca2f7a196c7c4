# `--from` was refused over a stopped job of an earlier format

**Found by** the test of the saved jobs.

**Showed.** The refusal advised `tarn stop`, though the job had stopped.

**Cause.** An import could replace only a record of the present format.

**Fix.** It prepares the stores as a migration does, after consent, and its own swap of the record commits that.

**Cost.** None.

**Test.** `test_a_saved_job_remembers_requests_features_and_calls`, in `python/tests/test_saved_serving.py`.
