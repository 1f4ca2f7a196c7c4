# formats-9: a `tsrange` dropped its times' offsets

**Found by** the test of formats at dd40b911.

**Showed.** 12:00+02:00 was stored as 12:00.

**Cause.** Ranges, and arrays and composite values that came as text, were not looked into.

**Fix.** Their parts are checked like any value. See [postgres-101](postgres-101-a-zone-was-dropped.md).

**Cost.** None.

**Test.** `a_value_arrives_unchanged_or_is_set_aside` in `tarn-connectors/tests/postgres/values.rs`.
