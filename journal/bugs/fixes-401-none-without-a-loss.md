# fixes-401 and fixes-403: features guessed what they had dropped

**Found** by the test of the fixes to features at f791e1a9.

**Showed.** A record that was later than the lag got `None` for a count with `where`, of which nothing had been dropped. dd40b911 gives the right count. And after `lag` was raised, a late record got a count of 2 for 7, unmarked.

**Cause.** The fix of known-106-lag took an empty cell of an expired bucket for one that was cleared, and judged expiry by the present lag.

**Fix.** A feature that drops something stores a trace: the span of what it has dropped, and the last time whose ranges lack that. Only a trace withholds a value. The last part keeps a longer range from an upgrade filling as it did.
A trace is a bucket whose cell has a count of zero, so the layout is the same.

**Cost.** Up to one more bucket for each feature of a busy key. What earlier formats dropped has no trace. A range that lies between two dropped records is withheld too.

**Tests.** `a_late_record_gets_every_feature_of_which_nothing_was_dropped` and the next, in `crates/tarn/tests/jobs/features.rs`.
