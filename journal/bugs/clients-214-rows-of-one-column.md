# clients-214: rows of nulls vanished from CSV files (and fixes-312)

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** A null, empty text and a space were all taken for blank lines. So was a row of several empty cells.

**Cause.** Any row without text was passed over, since spreadsheets and typists leave such lines.

**Fix.** With one column, a cell in quotes is a row. Any other line with nothing in it is shown to the job's type. If that can make a record of it, the file is refused, unless `--null` says what it is.

**Cost and limits.** A file from a spreadsheet, with empty rows, is refused for a type whose fields are all text, optional or have defaults. Under `--null ''` those rows become records.

**Test.** `test_a_row_of_nulls_is_not_lost`, and cases of both tests of cells, in `test_backfill_exports.py`.
