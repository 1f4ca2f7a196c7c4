# admin-401 to admin-403: a backfill made deletions of rows, and `None` of a default

**Found** by the test of the operator's tools at 52b77b7e.

| id | showed | cause | fix |
| --- | --- | --- | --- |
| admin-401 | A table's row `{"key": "a", "limit": 7}` deleted its key | [Any line with `value`](fixes-309-deletions-and-escapes.md) gave all others a null there | Only lines whose `value` the job takes for the message's count, and only for a line that has no column which those lack |
| admin-402 | An untyped stream was refused if only some events had a field `value` | The same | The same |
| admin-403 | A named tuple's default of infinity became `None` | Defaults go through JSON | The row is refused, as by dd40b911 |

**Cost and limits.** All JSON lines of a table or of `WithMetadata` are parsed twice. That was not timed. A deletion with its null left out, and with a column that no line with a value has, is read as a row, as by dd40b911: it looks just like one.

**Tests.** `test_a_row_is_no_deletion_just_because_another_has_a_value`, and the two after it.
