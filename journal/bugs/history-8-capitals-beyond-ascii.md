# history-8: `BELØB` matched no field

**Found by** the test of backfills from files at dd40b911.

**Showed.** An optional column was dropped in silence.

**Cause.** Only ASCII was folded, and nothing compared a file's columns with the fields.

**Fix.** Names are compared in Unicode's capitals. A field with no column, beside a column with no field, is named.

**Cost.** None.

**Test.** `test_a_column_goes_by_its_name_in_any_alphabet_and_one_that_is_left_over_is_named`.
