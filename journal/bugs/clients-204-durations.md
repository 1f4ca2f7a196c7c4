# clients-204: five seconds became `took_ms=5000000`

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** A column of pandas' `Timedelta` reached an integer field as its raw count.

**Cause.** Parquet has no type for durations. Only the writer's Arrow schema says that the integers are such, and that was ignored.

**Fix.** A duration is converted by the unit in the field's name, or refused. A `timedelta` takes it as it is.

**Cost and limits.** A file with no Arrow schema still shows only integers.

**Test.** In `python/tests/test_backfill_exports.py`: `test_a_duration_keeps_its_length`.
