# rust-8: a `HashSet` in a flattened variant failed a replay

**Found by** the test of operators and state at dd40b911.

**Showed.** A job that only copied records failed at its first takeover.

**Cause.** Serde copies the fields of such a variant, and hands the set over as a list.

**Fix.** A fingerprint knows serde's copy by its type, and leaves out the order of its lists. A backfill's hash stays as it was.

**Cost.** A replay no longer checks the order of a real list in such a variant.

**Test.** `a_hash_set_in_a_flattened_variant_survives_a_replay`, in `crates/tarn/tests/jobs/encoding.rs`.

**The reproducer** shares its job's program with [rust-6](rust-6-a-refund-became-a-charge.md)'s, and so needs the adapted copy of that program, which derives `PartialEq`.
