# clients-210: times lost their zone in two kinds of Parquet file

**Found** by the test of files and Kafka at 0ad24a04.

**Showed.** pandas' local times, written for Spark, were taken for UTC. With `coerce_timestamps`, a zone's offset was dropped.

**Cause.** The Parquet library applies the writer's schema only where the unit is unchanged, and all INT96 times were taken for instants.

**Fix.** The writer's schema is read directly.

**Cost and limits.** INT96 times from pandas with no zone need `--time-zone`. Spark's own have no such schema, and are instants as before.

**Test.** In `python/tests/test_backfill_exports.py`: `test_a_coarser_unit_keeps_the_zone` and `test_local_times_for_spark_are_in_the_zone_given`.
