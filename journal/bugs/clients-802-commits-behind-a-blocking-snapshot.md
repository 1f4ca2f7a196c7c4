# clients-802: an as-of join misses the commits just before a blocking snapshot

**Found by** a test with the real connector, PostgreSQL and Kafka, at ab14c33d.

**Showed.** While the connector was stopped, a blocking snapshot was signalled, a customer was blocked, and ten payments of theirs were made. The connector was resumed, and wrote the snapshot's row and then the update, whose commit was 3 s earlier.
A SQL job with a lag of 5 s and no `idle_after` for that table joined all ten payments with the customer as not blocked, in two runs of two. No row was late, and nothing warned. With an incremental snapshot, or with none, all ten were right.
Any connector that is behind its database has such a gap.

**Cause.** A blocking snapshot shows the table as it is now, and Debezium then goes on from its older place in the log. `Table::take_in` in `format/debezium/table.rs` lets no version be earlier than the key's last, so each of those commits gets the snapshot's time.
By reading the code, the snapshot's rows also move the watermark, so a gap that is longer than the lag releases records before those commits have come.

**Fix.** A commit that a snapshot's row has passed gives two versions: one at its own time, and one in that row's place. The first alone would not do, since a snapshot's time can be later than its reading, and its row would then stay for good.

**Still open** is a connector that is further behind than the source's lag, since the snapshot's rows move the watermark. A blocking snapshot's messages look like a first one's, and a source keeps nothing of earlier messages. If no snapshot moved the watermark, a new job's joins would wait for the table's first change. That has an expected failure in `test_known_issues_debezium.py`.

**Test.** `test_a_commit_that_is_written_after_a_blocking_snapshot_…` in `python/tests/test_debezium_rows.py`.

**Cost.** One more number for each key. A timed source's times for one key can now fall, after a snapshot.
