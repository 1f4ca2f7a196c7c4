# clients-215: a folder `s=null` was refused with advice that did not work

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** The refusal asked for `--null`, which did not apply to folders. `s=NULL` was always a null.

**Cause.** Folders had their own list of nulls.

**Fix.** They go by the rule for cells.

**Cost and limits.** For optional text, `s=NULL` needs `--null`.

**Test.** In `python/tests/test_backfill_exports.py`: `test_a_folders_name_goes_by_the_null_given`.
