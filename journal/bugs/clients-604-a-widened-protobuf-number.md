# clients-604: a widened Protobuf number was cut to 32 bits

Found by a test of formats with a real registry at 446ea3de.

**Showed.** A producer changed `int32 cents` to `int64`. A Python job with the older class read 3,000,000,000 as -1,294,967,296, and 4,294,967,301 as 5, with no dead letter or warning. An Avro source refuses such a number.

**Cause.** Both types have one wire type, and Protobuf's libraries cut the number. A source with a registry has the writer's schema, but looks only at the type's name (`format/protobuf/reader.rs`). By reading the code, Rust does the same, and a change between `int32` and `sint32` passes too.

**Fix, in Python.** If a message has a long number, and is not what its decoded form would write, each field of 32 bits is held against the number on the wire. That needs no registry.

**Fix, in Rust.** A type that `prost` made has no descriptor. So each field that has had a long number is tried out once, by decoding and encoding messages with only that field (`format/protobuf/widths.rs`). That shows whether it keeps 32 bits, or holds another message.
To encode every message again, as Python does, would not do. A number that is cut to 0 is left out, just like a field that the type lacks.

**Still open** is a change between `int32` and `sint32`, or between other types with one wire type, which registries refuse by default. The writer's schema shows it, but a Rust type shows only through its `Serialize` how it has read a number, and the job's own code can change that. Python could compare its descriptor.

**Tests.** `test_a_number_that_its_writer_has_widened_is_not_cut_to_32_bits` in `test_foreign_writers.py`, and 3,000 random messages in `format/protobuf/tests.rs`. What is open has an expected failure in `test_known_issues_readers.py`.

**Cost.** In Rust, a scan of each message, and a walk over the fields of one that has a long number. That was not measured.
