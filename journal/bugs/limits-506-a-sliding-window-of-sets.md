# limits-506: `HOP` with `count(DISTINCT x)` over 200,000 rows takes over 1 GiB, gets workers evicted, and closes a window every five seconds or more

**This bug is open.** **Found by** a test of real processes at the limits of load and data, at f3504233.

**Promise.** guarantees.md: "A worker stays within its `memory` setting plus 128 MiB". time-and-tables.md: a window takes "about three merges". known-issues.md lists only an unmeasured cost of copying such a row.

**Trigger.** Plain SQL. Distinct visitors of the last hour, each minute, for one site with 55 visits a second. All the values together are under 4 MB. `--memory 256MiB`.

**Expected** 119 windows, in at most 384 MiB. **Got** 70 windows after 100 s, a worker of 1,161 MiB, and two evictions. Under a cap of 600 MiB it never got past the 60th window: 19 rollbacks in 150 s, and the job had not failed either.

**Repeats.** 3 of 3. The control has the same rows from 500 visitors: 26 MiB, and all windows at once.

**Cause.** crates/tarn/src/operators/sliding/block.rs:280 makes each of 60 panes take in all the later ones, and keeps them all in one row. That row is then 30 times the data. It is copied, written and sent to the standby for each window that closes.

**The likely fix.** Give a large pane a row of its own, and merge ahead only while the values stay small.

**Elsewhere.** Every `window_with_merge` whose value grows with its records, such as the guide's own example of a set of bidders.

**Test.** In `test_known_issues_limits.py`, which runs only with `HEAVY_TESTS=1`.
