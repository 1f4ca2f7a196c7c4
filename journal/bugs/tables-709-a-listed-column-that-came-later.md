# tables-709: a listed column that was added later stops the job

This bug is open.

**Found by** a test of `tarn run` with messages that were made by hand.

**Showed.** A job listed `born date`, as the manual asks for each such column, and its topic had a message from before that column was added. The job stopped and asked for the name to be corrected. So does f3504233.
A job that reads its rows as a `dict` has no good way out, since the date stays a number if it is not listed.

**Cause.** `find_wrong_listing` in `format/debezium/event.rs` excuses a missing column only if the job's type names it. A `dict` names none.

**Likely fix.** Let the list mark a column as one that older rows lack, or only warn until a row has had it.

**Test.** `test_a_listed_column_may_have_been_added_…` in `python/tests/test_known_issues_tables_7.py`, which is expected to fail.
