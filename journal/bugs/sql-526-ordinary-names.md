# sql-526: the column `"@timestamp"` could not be named

Found by a test of SQL jobs against DuckDB, at f3504233.

**Showed.** Nor could `user`, `view`, `top` or `values` without quotes.

**Cause.** The check for variables ignored quotes, and the parser knows other dialects' keywords.

**Fix.** A name in quotes is no variable, and those four words are names unless an operand follows.

**Test.** `test_a_column_may_have_an_ordinary_name` in `test_sql_values.py`.
