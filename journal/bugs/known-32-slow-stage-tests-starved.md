# known-32: the tests of slow stages were starved by their neighbours

**Showed.** `and_one_that_computes` saw a takeover that it had not caused, in four runs of the whole suite on a crowded machine.

**Cause.** The test's. It shared a program with tests that start brokers, and the bug fixes had added many. Beside busy loops it failed in the same way, and the log
showed why: one worker had lost 81% of its time, and another had sent no heartbeat for 331 ms. Tarn is meant to replace those.

**Fix.** These tests are now a program of their own, which cargo runs alone. Their workload, limits and assertions have not changed.

**Test.** `crates/tarn-cli/tests/slow.rs`.

**Checked.** An independent review read the change, and found them as strict as before.
