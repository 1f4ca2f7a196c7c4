# clients-502: an unchanged large array became null

**Found by** a test with the real connector and PostgreSQL.

**Showed.** An update of another column turned a `float8[]` of 1,536 numbers into `None`.

**Cause.** Debezium has no placeholder for some types, and writes null.

**Fix.** Such a null is unreadable if the update has no `before`, and PostgreSQL could have moved the last value out of line. It moves the largest value first, and only while the row has over 2,032 bytes, which gives a bound that needs no guess at what is long. The doubt lasts until the column has a value again.

**Test.** `a_null_in_place_of_a_large_list_…` in `crates/tarn/tests/jobs/debezium.rs`.

**Cost.** A true null in such a column is refused too, until the table has `REPLICA IDENTITY FULL`. **Still open:** JSON without schemas does not tell `smallint[]` or `inet[]` from types that have a placeholder, and an update of the primary key has no last value to compare.
