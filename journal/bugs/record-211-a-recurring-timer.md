# record-211: a recurring timer could not answer the id that began it again

**Found by** the check of clients' requests at 0ad24a04. dd40b911 is right.

**Showed.** A stage answered its requests in batches, from a timer that kept setting itself. A later request with the first one's id only ever got the fallback.

**Cause.** Each of those timers had the first request's cause, so its answer passed for a second one.

**Fix.** A key notes the causes of its recurring timers. Once another request with that id comes to the key, the timer's answers go by their ids alone.

**Not chosen.** Doing so for every timer that a timer sets. One that repeats an old answer would give it to a later request that never came near it.

**What is left.** If one request began two such timers, only the first to fire is freed. The later request then gets the fallback if the other has its answer. A cure needs a count in the stored entry.

**Cost.** In a stage with timers, each request and each of its timers looks for one more row. A key has rows for that only while such a timer runs.

**Tests.** The two named `a_timer_that_sets_itself_again_…`, in `crates/tarn/tests/serving.rs`. What is left has an expected failure there.
