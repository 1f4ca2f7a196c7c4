# rust-4: a field that was rounded or skipped for the output was changed in state (and rust-5)

**Found by** the test of operators and state at dd40b911.

**Showed.** With a `serialize_with` that rounds, 25 fees of 0.004 summed to 0.1 or to 0.0, by the load. A `skip_serializing` field was emptied at a `key_by`.

**Cause.** A value was compared with its copy through the same lossy writer.

**Fix.** Tarn makes pairs of samples that differ in one number or text, which only serde's own code has read (`encoding/twins.rs`). A type that writes such a pair alike is refused, and the field is named.

**Not chosen.** Comparing a whole sample with what was offered. One `Uuid` in the type would hide all its other fields.

**Cost.** Up to 1,600 more samples for each type and thread. A job is refused even if its values never need the rounding. Fields that no sample reaches, as under `flatten`, `tag` or `untagged`, stay unseen.

**Test.** `a_type_whose_writer_loses_a_part_is_refused`, in `crates/tarn/tests/jobs/encoding.rs`.
