# reports-512: `'İSTANBUL' ILIKE '%istanbul%'` was false

Found by a test of faults that users of other systems have reported, at f3504233.

**Showed.** A rule missed Turkish names in capitals. In patterns, `\<` and `[a&&b]` differed from DuckDB too.

**Cause.** Arrow folds case as a regular expression does, and patterns went to the crate `regex` as they were.

**Fix.** Both sides are lowered a letter at a time. A pattern is parsed by `regex-syntax`, and its parts that RE2 reads otherwise are respelt or refused. DuckDB itself lowers only ASCII in a pattern once it knows that the text is ASCII, and Tarn does not copy that.

**Test.** `test_odd_texts` in `test_sql_values.py`.

**Cost.** `ILIKE` copies its text once. That was not timed.
