# clients-209: `--import` of a folder had none of a backfill's checks

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** It took Spark's `_temporary` and Delta's removed files, and skipped `part.parquet.gzip`.

**Cause.** The two commands listed files in two ways.

**Fix.** Both use `tarn-savepoint/src/listing.rs`. An import also takes Parquet files with no ending, or with a codec's.

**Cost and limits.** In a bucket, an import also downloads a folder's files of other kinds.

**Test.** In `python/tests/test_backfill_exports.py`: `test_an_import_examines_its_folder_as_a_backfill_does`.
