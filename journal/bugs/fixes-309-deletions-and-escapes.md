# fixes-309 and fixes-314: a deletion took another column's value, and escapes were kept

**Found** by the test of the fixes to files at 66097328.

**Showed.** In JSON that leaves nulls out, a table's deletion took another column for its value, or a record's defaults. So did an empty `value` in an untyped table.
A database's text format with one column, or with bars, kept its escapes. `WithMetadata` took `4.00012E+15` as a key.

**Cause.** Each row was read by itself. Escapes were looked for only beside tabs, and keys were not read as text.

**Fix.** If any line of JSON in a source has `value`, and that is no field of the type, a line without it has a null there. The other three cases are refused.

**Wrong guesses.** At first a line end within quotes was taken for proof of CSV, but PostgreSQL's text format leaves quotes as they are (fixes-705). And a field called `value` lost its default.

**Cost and limits.** JSON lines of a table or of bare values that have no `value` are parsed twice. A file of one column whose backslashes could all be escapes is refused, though it may be CSV. If every row of a source is a deletion, nothing shows that.

**Test.** `test_a_deletion_whose_null_is_left_out_is_one` and its neighbours, in `test_backfill_exports.py`.
