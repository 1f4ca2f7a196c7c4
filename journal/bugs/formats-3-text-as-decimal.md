# formats-3: a string was read as the bytes of a decimal

**Found by** the test of formats at dd40b911.

**Showed.** "12.50" became 2112952865.76.

**Cause.** Resolution promoted the types under the logical types.

**Fix.** `fit` in `avro/resolution.rs` lists the conversions, and any other is refused. That also ended these: an integer rounded in a `float` or a `double`, a plain `int` taken for a timestamp, a negative scale taken for 0, a `fixed` decimal taken for one of another name, and a month taken for 30 days in Python. Plain bytes must fit the job's precision.

**Test.** `test_a_source_converts_only_what_is_exact`.
