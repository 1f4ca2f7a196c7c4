# sql-523: with `--time-zone`, a backfill refused 9999-12-31

Found by a test of SQL jobs against DuckDB, at f3504233.

**Showed.** It said that the clocks had shown that time twice or never.

**Cause.** The time went through a type that ends a day earlier, and any error was taken for an ambiguity.

**Fix.** The zone's offset is applied to the civil time. One with seconds, as before standard time, is converted to UTC.

**Test.** `test_local_times_may_be_of_any_year` in `test_parquet_files.py`.
