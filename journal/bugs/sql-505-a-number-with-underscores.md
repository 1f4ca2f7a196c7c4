# sql-505: `euros * 1_000` was `euros * 1`

Found by a test of SQL jobs against DuckDB, at f3504233.

**Showed.** The rest became the column's name, as did `ISNULL` and a second literal. `/*! ... */` ran as code.

**Cause.** The parser's generic dialect takes nearly anything for a name without `AS`.

**Fix.** `syntax/words.rs` reads underscores and comments as DuckDB does. It refuses a name without `AS` that is a text, `ISNULL` or `NOTNULL`, or that touches a number or follows an interval with no unit.

**Test.** `test_odd_texts` in `test_sql_values.py`. The refusals are in `test_sql.py`.
