# rust-9: what a Python timer gave was dated before its record

**Found by** the test of graphs and types at dd40b911.

**Showed.** A clock timer's output was counted in an earlier minute, or in 1970 (rust-9). That of an event-time timer for its record's own time was late (rust-14).

**Cause.** A timer did not know when its record had happened, so its output had the watermark, or the microsecond before the timer.

**Fix.** A timer keeps its record's time, and passes it on to the timers that it sets. Its output is no earlier than that. In Rust the job dates its own records, and the documents now give the same rule.

**Turned down.** Dating by the watermark that has passed: the window would depend on where a step ends. Holding the watermark for clock timers: one for a month would stop all windows.

**Cost.** Ten bytes for a Python timer that needs its time, behind a mark that no old timer has. A savepoint's timers have one more optional column.

**Tests.** `python/tests/test_punctuality.py` and `crates/tarn/tests/random_graphs.rs`.
