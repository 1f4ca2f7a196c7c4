# clients-503: an incremental snapshot's rows outlived a truncation

**Found by** a test with the real connector and PostgreSQL.

**Showed.** Five rows stayed for good, though the truncation followed them in their partition.

**Cause.** A row with no `lsn` was taken for an export's, and judged by its time, which is the connector's.

**Fix.** Each key notes what its last message was. A truncation deletes a snapshot's row in its own partition, and in another goes by when the connector wrote the two. Such a row no longer moves the watermark, and is no new version if it equals the last.

**Test.** The oracle, `crates/tarn/tests/jobs/debezium_oracle.rs`. `a_change_has_the_time_of_its_commit_…` in `crates/tarn/tests/jobs/debezium.rs`.

**Cost.** A timed source keeps a hash of each row. If the snapshot's row does differ, a change that the connector had yet to write gets the snapshot's time.
