# rust-18: a variant with `skip_deserializing` was stored unchecked

**Found by** the test of operators and state at dd40b911.

**Showed.** Its key's next record failed the job, after the state had been committed.

**Cause.** Samples are made by `Deserialize`, so none has that variant.

**Fix.** Measuring a value gives a Bloom filter of its variants. The first value with a new one is read back before it is stored.

**Cost.** An `or` for each variant that is written. The filter has 128 bits, so in a type with dozens of variants in use it can miss one.

**Test.** `a_variant_that_cannot_be_read_is_not_stored`, in `crates/tarn/tests/jobs/encoding.rs`.

**The reproducer** shares its job's program with [rust-6](rust-6-a-refund-became-a-charge.md)'s, and so needs the adapted copy of that program, which derives `PartialEq`.
