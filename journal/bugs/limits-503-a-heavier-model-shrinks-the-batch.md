# limits-503: after `tarn model set` to a heavier model, `map_batch` scores one record for each call

**Found by** a test of real processes at the limits of load and data, at f3504233.

**Promise.** models.md: "`tarn model set` replaces it with no pause". python.md: "`map_batch` receives all the records of one step". journal/python.md says that a model's cost for each call is left out of the budget.

**Trigger.** Plain use. A job has `map_batch(score, size=256)`. Its model is replaced by one that takes 20 ms for a batch.

**Expected** what the same model does when the job starts with it: about 2,800 records a second. **Got** 63 a second, for as long as the task stays on that worker.

**Repeats.** 2 of 2. The control starts with the heavy model and sets another: 50,000 scores in 18 s.

**Cause.** crates/tarn/src/operators/batch.rs:76 takes the quickest call ever as the fixed cost. After the switch that is the old model's. The budget then falls to one record, as in limits-502.

**Elsewhere.** No model need change. One quick call is enough, as when a function returns early because no record of a batch needs the model.

**Fix.** As for [limits-502](limits-502-distinct-values-shrink-the-step.md). Whatever the quickest call does not explain is measured by the budget.

**Test.** `a_step_shrinks_only_while_that_makes_it_quicker` in [`step_budget.rs`](../../crates/tarn-worker/src/pacing/step_budget.rs), and [`test_limits.py`](../../python/tests/test_limits.py), which runs only with `HEAVY_TESTS=1`.

**Cost.** None of its own.
