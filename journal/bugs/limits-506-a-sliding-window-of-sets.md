# limits-506: `HOP` with `count(DISTINCT x)` over 200,000 rows takes over 1 GiB, gets workers evicted, and closes a window every five seconds or more

**Found by** a test of real processes at the limits of load and data, at f3504233.

**Promise.** guarantees.md: "A worker stays within its `memory` setting plus 128 MiB". time-and-tables.md: a window takes "about three merges". known-issues.md lists only an unmeasured cost of copying such a row.

**Trigger.** Plain SQL. Distinct visitors of the last hour, each minute, for one site with 55 visits a second. All the values together are under 4 MB. `--memory 256MiB`.

**Expected** 119 windows, in at most 384 MiB. **Got** 70 windows after 100 s, a worker of 1,161 MiB, and two evictions. Under a cap of 600 MiB it never got past the 60th window: 19 rollbacks in 150 s, and the job had not failed either.

**Repeats.** 3 of 3. The control has the same rows from 500 visitors: 26 MiB, and all windows at once.

**Cause.** crates/tarn/src/operators/sliding/block.rs:280 makes each of 60 panes take in all the later ones, and keeps them all in one row. That row is then 30 times the data. It is copied, written and sent to the standby for each window that closes.

**Elsewhere.** Every `window_with_merge` whose value grows with its records, such as the guide's own example of a set of bidders.

**Fix.** A pane takes in a later one only if that adds no more than 1 KiB, or half of the later value. So counts, sketches and sets that overlap are merged ahead as before, and sets that grow are not.

**Test.** `a_sliding_window_of_sets_takes_about_the_room_of_a_tumbling_one` in [`hot_key.rs`](../../crates/tarn/tests/bounds/hot_key.rs), and [`test_limits.py`](../../python/tests/test_limits.py), which runs only with `HEAVY_TESTS=1`.

**Cost.** A window of large sets takes a merge for each pane, which is work in proportion to its own size. No stored bytes change.
