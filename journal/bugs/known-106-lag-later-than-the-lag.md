# A record that is later than `lag` is answered without its history (open)

**Found by** the test of the manual's caveats at dd40b911.

**Showed.** On a key with 18 records, one that was 30 hours late got a count of 1 and not 2, with no mark.

**Cause.** Its range had been dropped, since state is bounded.

**Not chosen.** Failing the record stops a job that has no dead letters, and takes the record out of later answers, which are right today. An answer of `None` breaks code that compares counts. Keeping a quiet key's old buckets mends this one case only. A mark on `Featured` changes the type of records that wait in stored state.

**Test.** `a_record_that_is_later_than_the_lag_is_answered_rightly_or_set_aside`, in `crates/tarn/tests/jobs/features.rs`, is expected to fail.
