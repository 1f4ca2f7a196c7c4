# limits-502: `count(DISTINCT x)` in a window falls to about 125 rows a second once one key has 30,000 values

**This bug is open for jobs with dead letters.** **Found by** a test of real processes at the limits of load and data, at f3504233.

**Promise.** guarantees.md: a slow stage's "batches shrink, and it applies backpressure". sql.md names a cost for `count(DISTINCT x)` only "with `OVER`".

**Trigger.** Plain use. Each day's distinct visitors of a site, by `TUMBLE`. A backlog has 300,000 visits. `SESSION` does the same.

**Expected** the window's row within seconds. **Got** 29,200 rows folded in the first seconds, and then 125 a second, and ever fewer. The rest would take hours. Every other key of the task waits too.

**Repeats.** 5 of 5, over `TUMBLE` and `SESSION`. The control has 500 distinct visitors, and ends in under a second.

**Cause.** A step decodes and encodes the key's whole set once (crates/tarn-sql/src/plan/aggregates.rs:111, crates/tarn/src/operators/values.rs). That costs the same for one row as for 5,000. When it passes 8 ms, crates/tarn-worker/src/pacing/step_budget.rs:94 shrinks each step by the same factor again, down to one row. Shorter steps take no less time, so the budget never rises. At a full step the task would fold over 100,000 rows a second.

**Elsewhere.** Any window, session or `process` whose busy key has a value of about a megabyte. With dead letters the value is written after every record, so there the budget alone is no cure.

**Fix.** The budget measures the part of a step's time that is fixed, from two steps of different sizes, and lets a step spend as much again on its input. [Bounded steps](../bounded-steps.md#the-budget) has the rule.

**Test.** `a_step_shrinks_only_while_that_makes_it_quicker` in [`step_budget.rs`](../../crates/tarn-worker/src/pacing/step_budget.rs), and [`test_limits.py`](../../python/tests/test_limits.py), which runs only with `HEAVY_TESTS=1`. The open part is in [`known_issues.rs`](../../crates/tarn/tests/bounds/known_issues.rs).

**Cost.** A step with a large fixed cost may last up to three times that cost. A stage that is slow for each record gets a step of twice the size once in eight.

**What is still open.** With dead letters a value is written after every record, so that a failed record can be undone. The cost is then for each record, and no budget lowers it. The likely fix is to fold a key's records together and take them singly only after a failure, as sliding windows do.
