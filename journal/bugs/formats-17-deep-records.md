# formats-17: an Avro record that nests nine deep was undecodable

**Found by** the test of formats at dd40b911.

**Showed.** Comments with eight levels of replies were read, and those with nine were not.

**Cause.** The library's limit of 32 also counts each union and name.

**Fix.** A message may have 128 records, arrays and maps within each other, as in JSON. A sink has the same limit, and the reason names it.

**A wrong guess.** A thread's stack was thought to hold that. Unoptimised, the library takes about 50 KiB for each call, and the test needed over 16 MiB. `avro/stack.rs` has `stacker` make a new stack where a schema could need one.

**Cost.** A schema that contains itself, or is very deep, maps a stack for each message. That was not measured.

**Test.** `whatever_a_sink_may_nest_a_source_can_read` and `test_an_avro_record_may_nest_fifty_deep`.
