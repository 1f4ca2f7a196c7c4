# Lookups timed out early after a takeover

**Found by** the test of operators in Rust at dd40b911.

**Showed.** After one kill in a backlog, 1,024 calls timed out after one second of their ten, though the service answered each in 1.5 s.

**Cause.** A new primary counted a call's time from the step that took its record. That includes the wait behind `concurrency`, which a live primary does not count.

**Fix.** A call that is made again gets its whole timeout.

**Not chosen.** Logging when each call begins, which would cost every call some bytes.

**Cost.** If the service hangs, a takeover delays a timeout by up to its length.

**Test.** `a_call_that_has_waited_for_its_turn_gets_its_whole_timeout_after_a_takeover`, in `crates/tarn/tests/jobs/lookups.rs`. It replaces a test that asked for the shortened timeout.

**The reproducer** shares its job's program with [rust-6](rust-6-a-refund-became-a-charge.md)'s, and so needs the adapted copy of that program, which derives `PartialEq`.
