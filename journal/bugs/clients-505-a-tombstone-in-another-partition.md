# clients-505: deleted rows came back after partitions were added

**Found by** a test with the real connector and PostgreSQL.

**Showed.** 16 of 30 deleted rows were joined, though their tombstones were in the topic.

**Cause.** A tombstone whose key had no row yet left no trace.

**Fix.** Each key has a stamp, as in a table from `Changelog`, which decides between partitions. A tombstone is remembered for a week even if its key has no row.

**Test.** The oracle, `crates/tarn/tests/jobs/debezium_oracle.rs`.

**Cost.** A tombstone of an unknown key now gives a deletion.
