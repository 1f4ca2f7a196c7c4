# user-514: a left join leaked its label into the training data

**Found by** a test of a fraud team's pipelines on real processes, at f3504233.

**Showed.** In a backfill, 950 of 1,055 frauds had a wrong count behind a left join, against 3 of the other payments. With a table in place of the features, all 1,055 met a stale row.

**Cause.** Pairs left the join at once, and unmatched records at the end of the round, up to an hour later. A table's changes waited for the latter.

**Fix.** [One queue](../backfill-moments.md) has a task's inputs and both kinds of timer. So an unmatched record is only the lag behind the pairs, as it is live. A table cannot be behind by two different lags, so that join is refused unless a sort comes between.

**Test.** `in_a_backfill` in [the oracle](../../crates/tarn-backfill/tests/one_answer/backfills.rs), and [`test_backfilled_joins.py`](../../python/tests/test_backfilled_joins.py) for the refusal.

**Cost.** A backfill takes a step for each instant that it releases. [The decision](../backfill-moments.md#what-it-costs) has the figures.
