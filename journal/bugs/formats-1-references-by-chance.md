# formats-1: a valid Avro schema with references was refused at random

**Found by** the test of formats at dd40b911.

**Showed.** Of 16 messages, 7 or 8 were read, and a restart failed the job because its replay read others.

**Cause.** The library parses references in a hash map's order, and looks ahead only for top-level names.

**Fix.** `avro/linking.rs` gives each type its full name, and declares it at its first use in one schema. The job's own schema goes the same way. A type may be declared by several references, or after its first use.

**Test.** `test_a_reference_may_name_a_type_that_is_declared_inside_another`, and `test_tarn_and_fastavro_agree_both_ways`, which splits random schemas into references.
