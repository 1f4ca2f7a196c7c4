# clients-211: PostgreSQL's text format was read as CSV

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** Backslashes were doubled, `\n` stayed two characters, and quotes were stripped.

**Cause.** Nothing marks that format, and it has tabs and a header as CSV may.

**Fix.** A file with tabs is refused if all its backslashes could be escapes. With `--null '\N'`, so is one with quotes that CSV would not need. Decoding the escapes was turned down, since `CORP\tom` is plain text in a file from pandas.

**Cost and limits.** Such a file must be exported with commas. One with no backslash at all, and a value in quotes, cannot be told from CSV.

**Test.** In `python/tests/test_backfill_exports.py`: two cases of `test_a_cell_with_two_readings_is_refused`.
