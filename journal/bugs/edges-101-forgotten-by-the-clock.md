# A retry that waited through an outage was scored again

**Found by** the test of edits and endpoints at dd40b911.

**Showed.** All workers were frozen for 24 s, with `remember` at 20 s. Of 100 requests that were retried in time, 42 were scored twice.

**Cause.** Ids were forgotten by a timer of the clock, which fires before waiting input is read. The stage guessed at an outage from how late that timer was. The read mark, which should have said how far input has been read, was itself only the clock.

**Fix.** Each source task asks its store where its partitions end. Its read mark is the time of the latest answer that it has since read up to, and is logged with its step. The timers of endpoints, and of features that go by event time, wait for the mark, and fire after the step's records. The guess is gone.

**Not chosen.** Taking the mark from fetches that find nothing more. It would stand still for good in a job that is always a little behind, and the embedded log's readers do not say whether there is more.

**Cost.** Such a job takes two steps a second in each task while it is idle. A source lists its ends up to 50 times a second, over all its tasks. An open transaction in the input, or a sort that waits for a quiet stream, delays the forgetting.

**Test.** `crates/tarn/tests/jobs/outages.rs` compares runs with and without random outages. Also `a_retry_that_was_sent_in_time_is_not_scored_however_long_the_job_stood_still`, in `crates/tarn/tests/serving.rs`, and the first test of `python/tests/test_forgetting.py`, on processes.
