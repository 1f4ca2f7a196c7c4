# formats-17: an Avro record that nests nine deep was undecodable

**Found by** the test of formats at dd40b911.

**Showed.** Comments with eight levels of replies were read, and those with nine were not.

**Cause.** The library's limit of 32 also counts each union and name.

**Fix.** A message may have 128 records, arrays and maps within each other, as in JSON. A sink has the same limit, and the reason names it.

**Test.** `whatever_a_sink_may_nest_a_source_can_read` and `test_an_avro_record_may_nest_fifty_deep`.
