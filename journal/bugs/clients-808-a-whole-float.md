# clients-808: a float or a decimal never fits a column of integers

This bug is open.

**Found by** a test with the real PostgreSQL, at ab14c33d.

**Showed.** The float 250.0 was written to a `bigint`, and went to `tarn_refused` for its syntax. So did 2.5 and `Decimal("3.00")`. The integer 250 was written.
[The manual](../../docs/postgres.md#columns) says that numbers are rounded to the column's precision, and the server's own `INSERT` takes each of these.

**Cause.** `json_populate_record` gives a number's text to the column's type, and that of an integer takes no point. `fit` in `postgres/values.rs` has no case for integers.

**Likely fix.** Round a number for such a column in `fit`, or at least drop a fraction that is zero.

**Test.** `test_a_whole_float_…` in `python/tests/test_known_issues_clients_8.py`, which is expected to fail.
