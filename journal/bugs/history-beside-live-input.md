# Live records waited for history that was being sent

**Found by** a test of live input beside a load of history, at f3504233.

**Showed.** During a load of 10 s, live records had a median delay of 6.0 s, against 0.03 s at 519d9e4a.

**Cause.** A merge had one reason, that a partition was behind. History that is still being sent counts as that, so live records waited for input that nobody had written yet.

**Fix.** A merge says why it runs. Unless some partition's input has waited for a second, a record whose time is within a second of the clock waits only for its own key's records in its lane, and no partition is paused. Once input has waited, all wait until that merge ends.

**Test.** The history mode of [`one_answer`](../../crates/tarn-backfill/tests/one_answer/main.rs), and `a_live_record_passes_the_history_in_its_partition_unless_that_has_its_key` in [`cases.rs`](../../crates/tarn-backfill/tests/one_answer/cases.rs).

**Cost.** A live answer does not count history that is still held. A live record whose time is over a second old still waits.
