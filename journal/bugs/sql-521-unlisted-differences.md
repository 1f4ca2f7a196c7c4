# sql-521: `trim` and four other expressions differed from DuckDB's

Found by a test of SQL jobs against DuckDB, at f3504233.

**Showed.** `trim` left a no-break space, `\s` matched one, `TIMESTAMP(3)` did not round, and `TRY_CAST` took `20300131` and `fa`.

**Cause.** Arrow's rules were used as they are.

**Fix.** Each follows DuckDB. The words that go into their stored meanings are unchanged, so an upgrade keeps its state.

**Test.** Three tests in `test_sql_values.py`.

**Cost.** A cast from text to a boolean, a date or a time first matches a pattern. That was not timed.
