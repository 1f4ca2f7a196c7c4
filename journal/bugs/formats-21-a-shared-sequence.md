# formats-21: an upsert renumbered a column whose sequence is another table's

**Found by** the test of formats at dd40b911.

**Showed.** In a table made by `LIKE ... INCLUDING ALL`, row 1 became row 2.

**Cause.** `pg_get_serial_sequence` knows only a sequence's owner.

**Fix.** Any column whose default calls `nextval` keeps its value.

**Cost.** A column that was meant to get a new number at each upsert now needs a trigger.

**Test.** `columns_that_an_upsert_leaves_out_...` in `tarn-connectors/tests/postgres/values.rs`.
