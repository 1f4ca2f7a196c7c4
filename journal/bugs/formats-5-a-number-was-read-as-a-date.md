# formats-5: a number was read as the digits of a date

**Found by** the test of formats at dd40b911.

**Showed.** Seconds since 1970 landed in the year 179949.

**Cause.** A JSON number went to the server as its text.

**Fix.** Times and intervals take only text. See [postgres-101](postgres-101-a-zone-was-dropped.md).

**Cost.** A number of seconds for an `interval` is refused too.

**Test.** `a_value_arrives_unchanged_or_is_set_aside` in `tarn-connectors/tests/postgres/values.rs`.
