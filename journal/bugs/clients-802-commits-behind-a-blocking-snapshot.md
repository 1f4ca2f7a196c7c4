# clients-802: an as-of join misses the commits just before a blocking snapshot

This bug is open.

**Found by** a test with the real connector, PostgreSQL and Kafka, at ab14c33d.

**Showed.** While the connector was stopped, a blocking snapshot was signalled, a customer was blocked, and ten payments of theirs were made. The connector was resumed, and wrote the snapshot's row and then the update, whose commit was 3 s earlier.
A SQL job with a lag of 5 s and no `idle_after` for that table joined all ten payments with the customer as not blocked, in two runs of two. No row was late, and nothing warned. With an incremental snapshot, or with none, all ten were right.
Any connector that is behind its database has such a gap.

**Cause.** A blocking snapshot shows the table as it is now, and Debezium then goes on from its older place in the log. `Table::take_in` in `format/debezium/table.rs` lets no version be earlier than the key's last, so each of those commits gets the snapshot's time.
By reading the code, the snapshot's rows also move the watermark, so a gap that is longer than the lag releases records before those commits have come.

**Likely fix.** Let a change from the log keep its own time if the key's last message was a snapshot's row, and let a snapshot that follows changes from the log move no watermark, as an incremental one does not.

**Test.** `test_a_commit_that_is_written_after_a_blocking_snapshot_…` in `python/tests/test_known_issues_clients_8.py`, which is expected to fail.
