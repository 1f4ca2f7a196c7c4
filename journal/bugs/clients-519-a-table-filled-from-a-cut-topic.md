# clients-519: a discard lost every row that was older than the retention

**Found by** a test with the real connector and PostgreSQL.

**Showed.** After the manual's two discards, a blocked customer was gone.

**Cause.** Only the automatic reload asked whether the topic still has its start.

**Fix.** An upgrade, a start from a stopping point, an import and a first start all ask (`continuity/loads.rs`). Starting offsets that the code or `--start-at` names are the consent. A new table from plain records, such as prices, is not refused.

**Test.** `test_no_empty_table_is_filled_…` in `python/tests/test_tombstones.py`.

**Cost.** A first start on such a topic needs one more argument, and waits for Kafka before it leads. The embedded log is not asked.
