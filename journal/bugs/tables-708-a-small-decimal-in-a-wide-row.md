# tables-708: a small decimal of a wide row cannot be set to null

**Found by** a test with the real connector, PostgreSQL and Kafka.

**Showed.** A table had a `numeric(38, 18)` and 80 columns of `timestamptz`. The number was 5, which took 5 bytes of a row of 680. Setting it to null stopped the job, since "the large column `credit` has become null".
With dead letters the row would be deleted. With ten other columns the null was read, and f3504233 reads it with 80.

**Cause.** `size_of` in `format/debezium/columns.rs` measures a decimal by its text with all its zeros, and a time by its text. So `may_be_out_of_line` takes the number for 28 bytes, and the row for over 2,032.

**Fix.** A decimal is measured as PostgreSQL stores it, at two bytes for four digits and with no zeros at its ends. One of up to 37 digits is then never larger than a pointer, and nor is a `numeric(38, 18)`.

**Tests.** `a_decimal_is_in_doubt_by_the_size_that_postgres_stores` in `crates/tarn/tests/jobs/debezium.rs`, and `test_a_small_decimal_of_a_wide_row_…` in `python/tests/test_debezium_tables.py`.

**Cost.** None.
