# formats-19: a negative `timedelta` could not be written to an `interval`

**Found by** the test of formats at dd40b911.

**Showed.** `-PT90S` went to `tarn_refused`.

**Cause.** The server reads no sign before the `P`.

**Fix.** The sink moves the sign to each number, for both languages.

**Cost.** None.

**Test.** `a_value_arrives_unchanged_or_is_set_aside` in `tarn-connectors/tests/postgres/values.rs`.
