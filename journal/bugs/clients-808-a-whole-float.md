# clients-808: a float or a decimal never fits a column of integers

**Found by** a test with the real PostgreSQL, at ab14c33d.

**Showed.** The float 250.0 was written to a `bigint`, and went to `tarn_refused` for its syntax. So did 2.5 and `Decimal("3.00")`. The integer 250 was written.
[The manual](../../docs/postgres.md#columns) says that numbers are rounded to the column's precision, and the server's own `INSERT` takes each of these.

**Cause.** `json_populate_record` gives a number's text to the column's type, and that of an integer takes no point. `fit` in `postgres/values.rs` has no case for integers.

**Fix.** `postgres/integers.rs` rounds such a number exactly, with a half going away from zero, as the server rounds a literal. A decimal comes as text, so text that is such a number is taken too, if it is whole. A first form rounded that, and made one row of the keys `"1.1"` and `"1.2"`.

**Test.** `test_a_number_with_a_point_is_rounded_for_a_column_of_integers` in `python/tests/test_postgres.py`, and that file's unit test.

**Cost.** For a table with integers and no column that needed care, each record is scanned for a digit before a point or an `e`, and parsed once more if it has one. That was not measured.
