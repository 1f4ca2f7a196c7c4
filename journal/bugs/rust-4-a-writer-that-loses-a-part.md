# rust-4: a field that was rounded or skipped for the output was changed in state (and rust-5)

**Found by** the test of operators and state at dd40b911.

**Showed.** With a `serialize_with` that rounds, 25 fees of 0.004 summed to 0.1 or to 0.0, by the load. A `skip_serializing` field was emptied at a `key_by`.

**Cause.** A value was compared with its copy through the same lossy writer.

**Fix.** Tarn makes pairs of samples that differ in one number, text or length of a list, which only serde's own code has read (`encoding/twins.rs`). A type that writes such a pair alike is refused, and the field is named.

**Not chosen.** Comparing a whole sample with what was offered. One `Uuid` in the type would hide all its other fields.

**Cost.** Up to 1,600 more samples for each type and thread. A job is refused even if its values never need the rounding. Fields that no sample reaches, as under `flatten`, `tag` or `untagged`, stay unseen. So do a list that is cut after over 256 elements, and a field that has a reader of its own too, as by `with`, since that reader may be what makes a pair alike.

**Why the rest cannot be found.** Tarn sees a value only through its `Serialize`. A `with` that rounds makes the same calls for 0.004 as for 0.0, and the same as a sound type that holds whole cents and writes euros.
Under `flatten`, `tag` and `untagged`, serde reads from a buffer of its own, so a plain reader cannot be told from such a one, and a field that is never written has no name to offer. A rule would refuse both or neither.
Only a bound of `PartialEq` on `Data` could tell them apart, and that would break most released jobs.

**Test.** `a_type_whose_writer_loses_a_part_is_refused`, in `crates/tarn/tests/jobs/encoding.rs`.
