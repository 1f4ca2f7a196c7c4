# rust-7: in Rust, `0.0` and `-0.0` were two keys

**Found by** the test of operators and state at dd40b911.

**Showed.** Four longitudes near zero were counted 1, 1, 2, 2.

**Cause.** A key had a float's bits as they were.

**Fix.** A key has one zero and one NaN. A job that has stored a stage's key with another is refused while it reshapes, and the key is named. A map's old entry is still found by the very key that stored it.

**Not chosen.** Moving stored keys. The other zero may have state too, and belongs to another task.

**Cost.** Keys with floats take the slower way of keys with hash sets, and an upgrade reads through their stages' rows. A type's own `Eq` is still not consulted.

**Test.** `every_zero_is_one_key_and_so_is_every_nan`, in `crates/tarn/tests/jobs/encoding.rs`.

**The reproducer** shares its job's program with [rust-6](rust-6-a-refund-became-a-charge.md)'s, and so needs the adapted copy of that program, which derives `PartialEq`.
