# reports-507: MySQL's truncations stopped the job

**Found by** a test with messages that were made by hand after Debezium's manual.

**Showed.** The only advice left the truncated rows in the table.

**Cause.** A truncation needed an `lsn`.

**Fix.** It goes by its database's place, or else by the order in which the connector wrote the messages.

**Test.** The oracle, `crates/tarn/tests/jobs/debezium_oracle.rs`.

**Cost.** None.
