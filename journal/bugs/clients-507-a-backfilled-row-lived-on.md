# clients-507: a backfill's row outlived its deletion

**Found by** a test with the real connector and PostgreSQL.

**Showed.** A row that was deleted after the export was joined for good, since its tombstone had been dropped.

**Cause.** `NAME-rows` counted as the job's own state, so no check of stale tables looked at a table behind it.

**Fix.** The plan knows a source's own stages. Their tables are among `table_sources`, and the stages are dropped with them.

**Test.** `test_a_compacted_topic_of_debeziums_…` in `python/tests/test_tombstones.py`.

**Cost.** None.
