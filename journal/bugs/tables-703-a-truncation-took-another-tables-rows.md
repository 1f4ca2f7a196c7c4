# tables-703: one table's truncation deletes the exported rows of the others

**Found by** a test of `tarn run` with messages that were made by hand.

**Showed.** Two tables were routed to one topic, and the job began from a backfill. A truncation of one deleted the other's row too, though the manual says that only its own rows go. A row that had changed since the backfill was spared.
The rows of a job that f3504233 had saved went the same way, after a stop and from a savepoint.

**Cause.** Neither an export's row nor one of format 28 has a table. `Truncation::spares` in `format/debezium/table.rs` takes such a row for one of any table.

**Fix.** A truncation deletes such a row only if the topic has its table's own name, or the job says that it has one table. Otherwise it [stops the job](../routed-topics.md).
To stop only once the topic has shown a second table would not do: in the case that was found, it had shown one.

**Test.** `test_a_truncation_deletes_an_exported_row_only_if_…` in `python/tests/test_debezium_tables.py`.

**Cost.** A job on a topic with a name of its owner's choosing must say so once, if it began from a backfill or under f3504233 and meets a truncation.
