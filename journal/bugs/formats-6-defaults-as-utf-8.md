# formats-6, inputs-4: Avro sinks got a default's bytes wrong

**Found by** the test of formats at dd40b911, and the test of inputs.

**Showed.** In Rust a decimal that defaults to 1.50 was written as 498.14. In Python any record that needed a default of bytes was a dead letter.

**Cause.** Each language left writing to another library, and both took a default's JSON for its value.

**Fix.** Both languages give their records to `avro/writer.rs`, which takes defaults from `avro/defaults.rs`, as sources and backfills do. Python no longer needs fastavro. A decimal's default that exceeds its precision, such as "0.00", is refused where it is needed.

**Cost.** A Rust record is first made into a tree of values. A Python record of five fields takes 7 to 8 µs, and took 46 to 47, by `timeit` on a busy machine.

**Test.** `a_sink_writes_each_default_as_a_source_reads_it`, `test_an_avro_sink_fills_in_the_default_of_bytes` and `test_tarn_and_fastavro_agree_both_ways`.
