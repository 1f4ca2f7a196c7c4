# limits-505: a sort releases all records of one key and time in one step, which takes four to twelve times `memory`, so under a cap the job never gets past it

**Found by** a test of real processes at the limits of load and data, at f3504233.

**Promise.** guarantees.md: "A worker stays within its `memory` setting plus 128 MiB". A slow stage's worker "is replaced only if one record takes longer than `silence`". time-and-tables.md: with a sort, "a backlog takes bounded memory".

**Trigger.** Plain SQL. Each card's share of an hour: `sum(spent) OVER (PARTITION BY window_end ORDER BY window_time ...)` after a `TUMBLE` of a million cards. `--memory 256MiB`.

**Expected** at most 384 MiB. **Got** 1,090 MiB and an eviction, and 3,078 MiB with three million cards. The rows were all committed. Under a cap of 600 MiB, every heir and every rollback died in the same step: 10 kills and no row in 170 s.

**Repeats.** 4 of 4, one of them with plain rows of equal time. The control partitions by the card: 157 MiB and no eviction.

**Cause.** crates/tarn/src/operators/sort.rs:213 reads and decodes all peers, one row at a time, with no `keep_alive`. They count as one timer, so no budget applies.

**Elsewhere.** `rolling` and `join_as_of` share the sorter. `reorder` frees a key's whole line in one step (operators/reorder.rs:162): 300,000 records of 1 kB took 535 MiB, and cost an eviction.

**Fix.** Over 4,096 peers are ordered in runs of rows, and leave from a merge of those, a slice in each step. Each record counts as a timer. A `reorder` releases 8,192 numbers in a step. [Bounded steps](../bounded-steps.md#slices) has the design.

**Test.** [`hot_key.rs`](../../crates/tarn/tests/bounds/hot_key.rs) and [`slices.rs`](../../crates/tarn/tests/bounds/slices.rs), and [`test_limits.py`](../../python/tests/test_limits.py), which runs only with `HEAVY_TESTS=1`.

**Cost.** Such peers are read twice and written once more, and a rolling aggregate reads them three times. Their task takes no input meanwhile, and a stop waits. Format 29 gains a cursor's row and a mark on the meta.
