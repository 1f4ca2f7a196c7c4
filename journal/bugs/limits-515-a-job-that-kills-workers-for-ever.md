# limits-515: a record that uses up its worker's memory kills workers for ever if a lookup comes before it, and the job neither fails nor warns

**This bug is open.** **Found by** a test of real processes at the limits of load and data, at f3504233.

**Promise.** guarantees.md, of a stage that "ends workers without a trace, as by using up their memory": "The job fails after 15 rollbacks in a row that made no progress".

**Trigger.** One record makes a stage pass a cap of 500 MiB. The stage follows a lookup that takes a second. No other input comes.

**Expected** a failed job that says why. **Got** 104 kills, 90 takeovers and 14 rollbacks in 170 s. The state was `running`, with no warning, and nothing was committed.

**Repeats.** 2 of 2. The control's lookup answers at once: the job fails after 21 to 27 rollbacks, and says why.

**Cause** (by reading): crates/tarn-coordinator/src/crash_loops/rollbacks.rs counts only rollbacks, and a second is enough for a standby to rejoin. It also starts its count afresh once ticks have moved for 500 ms, which they do while the call waits.

**The likely fix.** Count deaths of a task's primaries, by takeover too. Take progress to mean that the task's oldest input has moved, and not that ticks have.

**Elsewhere.** Any wait before the fatal step, such as for a watermark or a timer. limits-506 had 19 rollbacks and limits-511 had 30, and neither job failed.

**Test.** In `test_known_issues_limits.py`, which runs only with `HEAVY_TESTS=1`.
