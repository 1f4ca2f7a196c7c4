# rust-6: an untagged variant became an earlier one at a `key_by`

**Found by** the test of operators and state at dd40b911.

**Showed.** The balances were 100 and 130, and not 100 and 70.

**Cause.** An untagged variant leaves nothing in a fingerprint.

**Fix.** Reading back also compares the names of structs, the types of numbers, and the variant of whatever a `SelfDescribing` or a collection holds directly.

**Cost.** One addition for each field of a fingerprint.

**Deeper variants.** Two variants with the same type in them stayed unseen if their enum lay deeper, since they make the same calls to any serializer. `SelfDescribing` now [compares each value with its copy](rust-4-a-writer-that-loses-a-part.md#what-samples-cannot-show), which finds them.
The earlier check remains for a value with a NaN in it, and for a collection's element that has no wrapper. There the deeper variants are still open.

**Tests.** `an_untagged_variant_that_would_become_another_is_stopped`, in `crates/tarn/tests/jobs/encoding.rs`, and `lossy_writers.rs` beside it.

**The reproducer** no longer compiles as it was. Its adapted copy derives `PartialEq` for the types that it wraps in `SelfDescribing`.
