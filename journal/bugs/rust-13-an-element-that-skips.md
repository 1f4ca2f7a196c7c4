# rust-13: an element with `skip_serializing_if` failed the job

**Found by** the test of operators and state at dd40b911.

**Showed.** A `ListState` failed at the first price whose currency was skipped.

**Cause.** An element got field names only if a sample had skipped a field.

**Fix.** An element that skips one is stored with names, behind a mark.

**Cost.** In a savepoint, such an element is only in the column `_exact`.

**Test.** `an_element_that_skips_a_field_is_given_names_though_no_sample_does`, in `crates/tarn/tests/jobs/encoding.rs`.

**The reproducer** shares its job's program with [rust-6](rust-6-a-refund-became-a-charge.md)'s, and so needs the adapted copy of that program, which derives `PartialEq`.
