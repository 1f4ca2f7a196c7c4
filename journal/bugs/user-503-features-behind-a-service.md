# user-503: in a backfill, features behind a lookup or a timer were wrong

**Found by** a test of a fraud team's pipelines on real processes, at f3504233.

**Showed.** Behind a real lookup and a `key_by`, 13,969 of 20,000 counts were off by over a tenth. Behind event-time timers, 12,406 were. The backfill reported success.

**Cause.** Answers left a task as they came, with the moment that it had reached by then. Event-time timers fired in one burst at the end of each round.

**Fix.** [One queue](../backfill-moments.md) has a task's inputs and both kinds of timer. That mends the timers. For a real service the backfill is refused, and the refusal names `--stub` and `sort_by_time`.

**Test.** `in_a_backfill` in [the oracle](../../crates/tarn-backfill/tests/one_answer/backfills.rs), and [`test_backfilled_joins.py`](../../python/tests/test_backfilled_joins.py) for the refusal and for the jobs that must not be refused.

**Cost.** A backfill that ran before, with wrong features, is now refused.
