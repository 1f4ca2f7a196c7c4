# sql-519: a backfill wrote decimals as doubles

Found by a test of SQL jobs against DuckDB, at f3504233.

**Showed.** 1.000000000000000001 became 1.0.

**Cause.** A column's type followed its JSON.

**Fix.** A SQL job tells the backfill its outputs' decimals. In any job, a number with more digits than a double prints, or an integer beyond 64 bits, makes its column JSON text.

**Test.** Two tests in `test_parquet_files.py`.
