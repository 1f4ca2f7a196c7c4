# clients-504: a repeat took the table back after a snapshot

**Found by** a test with the real connector and PostgreSQL.

**Showed.** `blocked` went false, true, false, true.

**Cause.** A snapshot's row replaced the key's stored position.

**Fix.** A snapshot's row leaves the key's place as it is.

**Test.** The oracle, `crates/tarn/tests/jobs/debezium_oracle.rs`.

**Cost.** None.
