# An idle key was removed before its backlog was read

**Found by** the test of endpoints and features at dd40b911.

**Showed.** Twenty cards were in their last `lag` when the workers stopped. Each got a record meanwhile, and none had its history when the job returned.

**Cause.** The second of a key's two timers removed it by the clock, however much input was unread.

**Fix.** Where features go by event time, both timers wait for [the read mark](edges-101-forgotten-by-the-clock.md). By arrival, an unread record has no use for old history, so the clock stays.

**Test.** The first test of `python/tests/test_forgetting.py`, and `crates/tarn/tests/jobs/outages.rs`.
