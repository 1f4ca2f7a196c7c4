# clients-510: an update of a primary key deleted the row

**Found by** a test with the real connector and PostgreSQL.

**Showed.** `UPDATE customers SET id = lower(id)` left no row under a key of the type `UUID`.

**Cause.** The deletion and the insert have one `lsn`, and an equal position counted as a repeat.

**Fix.** At an equal `lsn`, a write follows a deletion.

**Test.** The oracle, `crates/tarn/tests/jobs/debezium_oracle.rs`.

**Cost.** None.
