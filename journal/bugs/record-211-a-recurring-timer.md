# record-211: a recurring timer could not answer the id that began it again

**Found by** the check of clients' requests at 0ad24a04. dd40b911 is right.

**Showed.** A stage answered its requests in batches, from a timer that kept setting itself. A later request with the first one's id only ever got the fallback.

**Cause.** Each of those timers had the first request's cause, so its answer passed for a second one.

**Fix.** A key notes the causes of its recurring timers. Once another request with that id comes to the key, the timer's answers go by their ids alone.

**Not chosen.** Doing so for every timer that a timer sets. One that repeats an old answer would give it to a later request that never came near it.

**Several timers.** If one request began two such timers, only the first to fire was freed. The entry now lists each timer by its lineage. An entry of stored format 25 stands for any one.

The cure was first thought to be a count. But a timer that the request has set itself has the same cause, and is not counted. As it fired it would take another's place, and two timers would again count as one.

**Cost.** In a stage with timers, each request and each of its timers looks for one more row. A key has rows for that only while such a timer runs.

**Tests.** The two named `a_timer_that_sets_itself_again_…`, in `crates/tarn/tests/serving.rs`. So is `each_of_several_recurring_timers_may_answer_the_id_that_began_them_once_more`.
