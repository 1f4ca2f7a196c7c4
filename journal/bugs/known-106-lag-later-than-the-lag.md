# known-106-lag: a record that was later than `lag` was answered without its history

**Found by** the test of the manual's caveats at dd40b911.

**Showed.** On a key with 18 records, one that was 30 hours late got a count of 1 and not 2, with no mark.

**Cause.** Its range had been dropped, since state is bounded, and nothing showed that.

**Fix.** Dropped buckets leave an empty one with their span. A record that is later than `lag`, and whose range meets what has been dropped, is a dead letter or stops the job. Any other is answered as before.

**Not chosen.** An answer of `None` breaks code that compares counts. A mark on `Featured` changes the type of records that wait in stored state.

**Cost.** One more bucket for a key that has dropped any. A record that is set aside counts for no later one. What earlier releases dropped, and a key that was removed as idle, leave no trace.

**Test.** `answers_to_late_and_future_records_are_those_of_a_plain_query`, in `crates/tarn/tests/jobs/features.rs`.
