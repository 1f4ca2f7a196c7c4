# rust-6: an untagged variant became an earlier one at a `key_by`

**Found by** the test of operators and state at dd40b911.

**Showed.** The balances were 100 and 130, and not 100 and 70.

**Cause.** An untagged variant leaves nothing in a fingerprint.

**Fix.** Reading back also compares the names of structs, the types of numbers, and the variant of whatever a `SelfDescribing` or a collection holds directly.

**Cost.** One addition for each field of a fingerprint. Two variants with the same type in them stay unseen if their enum lies deeper.
Those make the same calls to any serializer, and the reader never makes the second. `mem::discriminant` needs a sized type, and serde hands over every field as `?Sized`. So only a bound of `PartialEq`, or reading a value's raw memory, could tell.

**Test.** `an_untagged_variant_that_would_become_another_is_stopped`, in `crates/tarn/tests/jobs/encoding.rs`.
