# formats-10: a Python Avro sink wrote a string as a date

**Found by** the test of formats at dd40b911.

**Showed.** In the union of a string and a date, "10010203" became a date, and "blue" a dead letter.

**Cause.** Any string fitted a date, and `int` was preferred.

**Fix.** `rank` in `avro/scalars.rs` lists the types for each kind of value, with its own first. Text is a date only as `YYYY-MM-DD`. A symbol that two enums have is refused. A dictionary goes in a map sooner than in a record that it does not fill.

**Test.** `test_a_sink_writes_a_value_as_its_own_type` and `test_tarn_and_fastavro_agree_both_ways`.
