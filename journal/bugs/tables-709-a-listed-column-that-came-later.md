# tables-709: a listed column that was added later stops the job

**Found by** a test of `tarn run` with messages that were made by hand.

**Showed.** A job listed `born date`, as the manual asks for each such column, and its topic had a message from before that column was added. The job stopped and asked for the name to be corrected. So does f3504233.
A job that reads its rows as a `dict` has no good way out, since the date stays a number if it is not listed.

**Cause.** `find_wrong_listing` in `format/debezium/event.rs` excuses a missing column only if the job's type names it. A `dict` names none.

**Fix.** The list may mark a column with `added`, and the error says so. A row that lacks a listed column does not show whether the name is misspelt, which would leave the column that was meant in base64. So without the mark the job still stops.
A warning until some row has had the column would have let those values through.

**Test.** `test_a_listed_column_may_have_been_added_…` in `python/tests/test_debezium_tables.py`.

**Cost.** One word in the list.
