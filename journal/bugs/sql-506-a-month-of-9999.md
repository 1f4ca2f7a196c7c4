# sql-506: `date_trunc` to a month stopped the job for 9999-12-31

Found by a test of SQL jobs against DuckDB, at f3504233.

**Showed.** The job failed with "out of range".

**Cause.** DataFusion goes through nanoseconds for weeks and longer units.

**Fix.** `expression/times.rs` counts days within the calendar's cycle of 400 years, so it cannot fail.

**Test.** `test_times_of_any_year` in `test_sql_values.py`.
