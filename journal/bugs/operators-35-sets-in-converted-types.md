# operators-35: a hash set inside a converted type stopped a sound job

**Ended** by [one rule for hash order](../hash-order.md). A type that lists a hash set is now reported as not repeatable, whatever its form. What follows is how it stood before, with the files and tests of that time.

**Showed.** State with `serde(into)` of a struct that lists a `HashSet` in a `Vec`, or with a `HashMap` written as JSON text, failed at its first value with "does not read
back what it writes". With a handwritten `Serialize` it failed at a takeover. All three ran before the second fix of [known-19](known-19-replay-checks-state.md), which was never released.

**Cause.** Order counted in every `Vec`, text and bytes, even in those that a type's own code had just made of a hash set.

**Fix.** Order counts nowhere within a part that writes itself as something else: a struct of another name, or a list, text or bytes that it is not. Nor does it
count in a `Vec` of references, which no stored value has.

A type may also copy a hash set into a field of a struct with its own name, and so make the very calls of a derived struct. But derived code hands over each field in place. So order does not count
in a field that lies on the stack below the hasher, or is a bare text or slice. A copy that is boxed before it is handed over cannot be told from a boxed derived struct, and must be sorted.

**Test.** In `replays`: `nor_is_one_that_is_written_deeper_within_another_type_or_as_text` and `nor_is_one_that_is_copied_into_a_field_of_a_namesake`.
The rest is `known_issues::state_may_copy_a_hash_set_into_a_boxed_namesake`, which is expected to fail.

**Cost.** A fingerprint compares a name for each struct, list and text. For a state of ten structs that took 90 ns instead of 45, and for one of 64 numbers 141 instead of 135.
The look at where a field lies is among [the costs of operators-41](operators-41-list-beside-a-set.md).
The text of a library's type, such as a time, is compared without its order, as it was before.

**Checked.** An independent review saw its test fail with the fix undone. It found that [a changed default](operators-40-default-in-another-order.md) could now pass for the same, which is mended.
A type with serde's `transparent` or `rename` counts as converted too, which the guarantees now say.
A second review looked for a fingerprint that depends on where a value is kept, and found none: only the value's own code has frames below the hasher. It replayed states with boxes, cells, arrays, a `SmallVec` and `into`, read afresh or not.
