# state-28: a test binary of `tarn-state` could abort after its tests had passed

Only tests were affected.

**Showed.** One of 21 runs of `heaps.rs`, on crowded cores, printed RocksDB's `pthread lock: Invalid argument`, with which it aborts.

**Cause.** By reading: a state that has spilled is closed in the background, so the last test's may still be closing as the process exits and runs RocksDB's static destructors. A worker ends without running them, for this very reason.

**Fix.** The `state` and `heaps` binaries now end that way too, with the status that they would have had (`support.rs`).

**Test.** None forces the race. `heaps.rs` then ended well 40 times, and with status 101 when it was made to fail.

**Cost.** None.

**Checked.** By a second reader. A worker and a Python process end without destructors. `tarn run` and the tests of the local log close their database before they return, and so do `tarn-state`'s unit tests. No other test binary fills its pool.
The lock in question is made before `main`, so the handler runs before it is destroyed. `heaps.rs` and some of the `state` tests ended well 20 more times each, on crowded cores.
What could still abort so, after its work is done, is a `TestRun` with about 3 GiB of state, or the examples `measure` and `footprint`. Neither has been seen to.
