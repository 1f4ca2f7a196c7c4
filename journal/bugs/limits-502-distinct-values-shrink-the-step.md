# limits-502: `count(DISTINCT x)` in a window falls to about 125 rows a second once one key has 30,000 values

**This bug is open.** **Found by** a test of real processes at the limits of load and data, at f3504233.

**Promise.** guarantees.md: a slow stage's "batches shrink, and it applies backpressure". sql.md names a cost for `count(DISTINCT x)` only "with `OVER`".

**Trigger.** Plain use. Each day's distinct visitors of a site, by `TUMBLE`. A backlog has 300,000 visits. `SESSION` does the same.

**Expected** the window's row within seconds. **Got** 29,200 rows folded in the first seconds, and then 125 a second, and ever fewer. The rest would take hours. Every other key of the task waits too.

**Repeats.** 5 of 5, over `TUMBLE` and `SESSION`. The control has 500 distinct visitors, and ends in under a second.

**Cause.** A step decodes and encodes the key's whole set once (crates/tarn-sql/src/plan/aggregates.rs:111, crates/tarn/src/operators/values.rs). That costs the same for one row as for 5,000. When it passes 8 ms, crates/tarn-worker/src/pacing/step_budget.rs:94 shrinks each step by the same factor again, down to one row. Shorter steps take no less time, so the budget never rises. At a full step the task would fold over 100,000 rows a second.

**The likely fix.** Stop shrinking when a smaller step was no quicker, and grow again. Also keep distinct values in a collection, a row for each.

**Elsewhere.** Any window, session or `process` whose busy key has a value of about a megabyte. With dead letters the value is written after every record, so there the budget alone is no cure.

**Test.** In `test_known_issues_limits.py`, which runs only with `HEAVY_TESTS=1`.
