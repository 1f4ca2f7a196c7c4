# reports-501: a Parquet file whose footer counted no rows was read as empty

Found by a test of faults that users of other systems have reported, at f3504233.

**Showed.** A backfill read 1,000 of 2,000 rows, and `--import` started a job with no state. Both reported success.

**Cause.** The library caps its batch at the footer's total, and a batch of no rows ends the reader. Nothing counted the rows.

**Fix.** `parquet_file.rs`, through which both read, takes the total from the row groups, and fails unless just so many rows come. A total above that of the row groups is refused, since a group may be missing.

**Test.** `test_a_footer_with_no_total_hides_no_row` and `test_a_file_that_would_be_misread_is_refused` in `test_parquet_files.py`.
