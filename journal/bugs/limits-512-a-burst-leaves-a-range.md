# limits-512: when a burst leaves the range of an `OVER`, one record reads all of it back, which gets a sound worker evicted

**Found by** a test of real processes at the limits of load and data, at f3504233.

**Promise.** guarantees.md: "A worker stays within its `memory` setting plus 128 MiB". rolling.rs says that "no record pays for a burst that came long before it".

**Trigger.** Plain SQL. A merchant has 2.5 million payments in five minutes, and then one every ten minutes. The sum is over an hour. `--memory 256MiB`.

**Expected** no eviction. **Got,** with two million, 13 s without output, an eviction ("its event loop stands still"), and 526 MiB against 128 before. The status blames the disk or the checkpoint store.

**Repeats.** 2 of 2, with 634 MiB for 2.5 million. A payment every 100 ms after the burst still cost an eviction. The control sums over a day: 128 MiB and no eviction.

**Cause.** `retract` in crates/tarn/src/operators/rolling.rs reads every value that has left the range, one row at a time, within one record. Each row stays in memory until the step ends, and nothing calls `keep_alive`. Only the removal has an allowance.

**Elsewhere.** `rolling` in Rust and Python. It has the root of limits-505: one unit of a step's budget can hide any amount of work.

**Fix.** A step retracts 8,192 values, and twice as many as it adds. If a key needs more, its next records stay in the sort, and further steps go on. See [bounded steps](../bounded-steps.md#slices).

**Test.** `burst` in [`hot_key.rs`](../../crates/tarn/tests/bounds/hot_key.rs), [`slices.rs`](../../crates/tarn/tests/bounds/slices.rs), and [`test_limits.py`](../../python/tests/test_limits.py), which runs only with `HEAVY_TESTS=1`.

**Cost.** The task takes no input until the burst has left, as before, but it answers its peers and frees its rows between the steps.
