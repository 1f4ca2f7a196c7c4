# clients-521: a stopped job with Debezium's compacted topic failed after a long stop

**Found by** a test with the real connector and PostgreSQL.

**Showed.** It needed `tarn recover` and an upgrade.

**Cause.** As in [clients-507](clients-507-a-backfilled-row-lived-on.md).

**Fix.** A reload strikes a source's own stages with it. It is refused if the source has ever filled in a large column, since the topic may no longer have that value.

**Test.** `test_a_table_is_loaded_again_only_if_…` in `python/tests/test_tombstones.py`.

**Cost.** None.
