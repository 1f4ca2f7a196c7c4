# reports-509: 0001-01-01 from Spark's old calendar was read as 0000-12-30

Found by a test of faults that users of other systems have reported, at f3504233.

**Showed.** A test for that date, which stood for "never", was false.

**Cause.** Nothing read Spark's notes in the footer.

**Fix.** `calendar.rs` reads them, and Spark's version. An early date or time of such a file is refused: by a backfill if the job reads its column, and by an import always. Converting times would need Java's old tables of zones, so dates are not converted either.

**Test.** Three tests in `test_parquet_files.py`.

**Cost.** Such a file must be written again.
