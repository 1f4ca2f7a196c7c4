# clients-224: `--import` took local times for UTC

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** A `TIMESTAMP` with no zone became that time in UTC.

**Cause.** The zone was never looked at.

**Fix.** A file with such a column is refused.

**Cost and limits.** Queries must give a zone. INT96 times say nothing, and are taken for instants, as Spark's are.

**Test.** In `python/tests/test_backfill_exports.py`: the last case of `test_an_import_examines_its_folder_as_a_backfill_does`.
