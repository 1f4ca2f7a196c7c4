# admin-7: `--recover-record` recovered an earlier run of the same name

**Found by** the test of the operator's tools at dd40b911.

**Showed.** The job took the record of a run with other outputs, and failed at each start.

**Cause.** It took the first run that still had a claim.

**Fix.** It passes over a run to which the job's present outputs are a rival's.

**Cost.** None.

**Test.** `test_the_record_that_is_recovered_is_that_of_the_run_which_has_the_outputs`, in `python/tests/test_going_back.py`.
