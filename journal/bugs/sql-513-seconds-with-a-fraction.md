# sql-513: the time 1700000000.25 stopped the job

Found by a test of SQL jobs against DuckDB, at f3504233.

**Showed.** It was "no TIMESTAMP", in spite of `timestamp_unit = 's'`.

**Cause.** Only an integer was read as a count.

**Fix.** A count is read as a decimal, and rounded down. `1.0E7` is still refused for a `BIGINT`, and so is a space before an offset.

**Test.** `test_a_count_of_time_may_have_a_fraction` in `test_sql_values.py`.
