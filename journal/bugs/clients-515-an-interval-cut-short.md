# clients-515: an `interval day` column got 0 for 23 hours

Found by a test of odd values in PostgreSQL's columns, at f3504233.

**Showed.** 119 seconds became a minute, -1 in an `oid` became 4294967295, and `1,5` in `money` became 15.00.

**Cause.** The sink looked at a column's type, and not at its modifier.

**Fix.** For an interval with no seconds, the statement compares the value with what a plain `interval` makes of it, and fails as for any bad value. So the server's own parser is the only one. `values.rs` checks `oid`, `xid` and `money`. An interval within a composite type is not checked, and `varchar(3)` still drops spaces at the end.

**Test.** `test_a_value_arrives_unchanged_or_is_set_aside` in `test_postgres.py`.
