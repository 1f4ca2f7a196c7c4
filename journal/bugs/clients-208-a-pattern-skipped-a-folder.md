# clients-208: `lake/*.parquet` skipped the folder `feb.parquet`

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** A month that was written in parts was left out in silence.

**Cause.** A pattern was compared only with files' names.

**Fix.** A folder that fits is read. If the pattern ends in `*`, nothing says that folders are meant, so it is refused.

**Cost and limits.** `lake/*` over a lake with subfolders must be spelt out.

**Test.** In `python/tests/test_backfill_exports.py`: `test_a_pattern_leaves_out_no_folder_that_fits_it`.
