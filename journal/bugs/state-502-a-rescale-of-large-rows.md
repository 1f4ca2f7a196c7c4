# state-502: a change of parallelism keeps 1,024 rows of each new task in memory whatever their size, and took a worker to twelve times its `memory`

**Found by** a test of state that is larger than memory, at f3504233.

**Promise.** guarantees.md: "A worker stays within its `memory` setting plus 128 MiB." operations.md: "State may be larger than `memory`."

**Trigger.** `tarn upgrade --parallelism 3` of a job with two tasks, whose rows have about 300 kB. There is no fault and no input. The same job stayed under 80 MiB while it wrote those rows.

**Expected** at most 192 MiB with `--memory 64MiB`. **Got** 807 MiB. It is not store-2, since no step and no record is involved. Under a container's limit the worker would be killed at each try (inferred).

**Repeats.** 2 of 2 (807 and 806 MiB). The control doubles the parallelism instead: 74 MiB.

**Cause.** crates/tarn/src/task/inheritance.rs:135. `Filling::put` lets the state evict only after every 1,024th row. All the new tasks on a worker fill at once, so their batches add up.

**Fix.** A state that is being filled absorbs its rows after each MiB too. So do a savepoint's collections and `State::retain`, which had the same count.

**Test.** `test_a_rescale_of_large_rows_stays_within_memory` in `test_known_issues_limits.py`, which runs only with `HEAVY_TESTS=1`.
