# clients-604: a widened Protobuf number was cut to 32 bits

**Open in Rust.** Found by a test of formats with a real registry at 446ea3de.

**Showed.** A producer changed `int32 cents` to `int64`. A Python job with the older class read 3,000,000,000 as -1,294,967,296, and 4,294,967,301 as 5, with no dead letter or warning. An Avro source refuses such a number.

**Cause.** Both types have one wire type, and Protobuf's libraries cut the number. A source with a registry has the writer's schema, but looks only at the type's name (`format/protobuf/reader.rs`). By reading the code, Rust does the same, and a change between `int32` and `sint32` passes too.

**Fix, in Python.** If a message has a long number, and is not what its decoded form would write, each field of 32 bits is held against the number on the wire. That needs no registry.

**The likely fix for the rest.** Compare the fields of each writer's schema with the job's once. Where a number is wider, check each value, and where its encoding differs, refuse the message. Or say in the manual that a job must be upgraded before its producers.

**Test.** `test_a_number_that_its_writer_has_widened_is_not_cut_to_32_bits` in `test_foreign_writers.py`. The test for Rust is in `format/protobuf/tests.rs`, and is expected to fail.
