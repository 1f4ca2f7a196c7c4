# known-111: a key that was deleted from a table lived on after a backfill

**Found by** the test of the manual's caveats, at dd40b911.

**Showed.** The export had a card's limit. Kafka had dropped its tombstone, and the live job joined payments with 5000.

**Cause.** The topic was read over the backfill's rows.

**Fix.** A table that is filled only from compacted topics, which have messages and are read from their start, takes no rows from a backfill (`admission/import/tables.rs`). The start says so. `--start-at STREAM=earliest` keeps the rows.

**Turned down.** Leaving tables out of every backfill's savepoint. On the embedded log, the files are often all that there is of a table.

**Cost.** A compacted topic that has only recent changes needs that flag. A table behind a stage with state keeps its backfilled rows.

**Test.** `test_a_compacted_topic_replaces_the_rows_of_a_backfill` in `python/tests/test_tombstones.py`.

**The reproducer** now runs as an adapted copy that gives `--until`, since its rows have no id and a backfill's boundary [must be declared](../declared-boundary.md).
