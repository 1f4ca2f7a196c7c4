# user-518: in a backfill, features were wrong after a union with sorted records

**Found by** a test of a fraud team's pipelines on real processes, at f3504233.

**Showed.** Payments passed `join_as_of` and met logins. 9,502 of 10,000 logins and 2,024 of 10,000 payments had counts that were off by over a tenth.

**Cause.** A round's logins went on at once, and its payments only at its end.

**Fix.** [One queue](../backfill-moments.md) has a task's inputs and both kinds of timer. So both branches stay within the lag of each other.

**Test.** `in_a_backfill` in [the oracle](../../crates/tarn-backfill/tests/one_answer/backfills.rs).

**Cost.** A backfill takes a step for each instant that it releases. [The decision](../backfill-moments.md#what-it-costs) has the figures.
