# tables-703: one table's truncation deletes the exported rows of the others

This bug is open.

**Found by** a test of `tarn run` with messages that were made by hand.

**Showed.** Two tables were routed to one topic, and the job began from a backfill. A truncation of one deleted the other's row too, though the manual says that only its own rows go. A row that had changed since the backfill was spared.
The rows of a job that f3504233 had saved went the same way, after a stop and from a savepoint.

**Cause.** Neither an export's row nor one of format 28 has a table. `Truncation::spares` in `format/debezium/table.rs` takes such a row for one of any table.

**Likely fix.** Stop the job if a truncation meets such a row and the topic has shown more than one table. Let an export name each row's table. Say so in the manual.

**Test.** `test_one_tables_truncation_spares_…` in `python/tests/test_known_issues_tables_7.py`, which is expected to fail.
