# clients-501: a row was deleted for good after a restart of Kafka Connect

**Found by** a test with the real connector and PostgreSQL.

**Showed.** An insert had waited for another transaction's deletion of its key. Kafka Connect repeated both, and the row was gone.

**Cause.** PostgreSQL logs such an insert before the deletion. The repeated deletion was stored with its own `lsn` and the insert's time, and against that made-up position the insert seemed old.

**Fix.** A place is one change's own time and `lsn`, and the time of a key's last version is kept apart. With only `ts_ms`, an insert at its deletion's time is applied. [The rules](../debezium-order.md) have the rest.

**Test.** The oracle, `crates/tarn/tests/jobs/debezium_oracle.rs`.

**Cost.** The repeated deletion shows until the insert has been repeated too.
