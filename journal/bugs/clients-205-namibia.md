# clients-205: `--null NA` made a null of R's quoted `"NA"`

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** In a file from R's `write.csv`, Namibia became a null.

**Cause.** Quotes counted for nothing when the whole header had them, since some writers quote nulls too.

**Fix.** `--null` is what the file has, quotes included. If the header is all in quotes and the mark never occurs bare, the file is refused at its end.

**Cost and limits.** A file that quotes its nulls needs `--null '"NA"'`.

**Test.** In `python/tests/test_backfill_exports.py`: the first cases of `test_a_cell_is_read_as_it_was_meant` and `test_a_cell_with_two_readings_is_refused`.
