# clients-506: truncating one part of a partitioned table deleted all parts' rows

**Found by** a test with the real connector and PostgreSQL.

**Showed.** Of keys 101 to 103, only the one that was inserted afterwards was left.

**Cause.** Nothing read which table a truncation names.

**Fix.** Each row and each truncation has a hash of its table's name. Rows of an export or of format 28 have none, and go at any truncation, as before.

**Test.** The oracle, `crates/tarn/tests/jobs/debezium_oracle.rs`.

**Cost.** Nine bytes for each row. A table that is renamed while it is routed to one topic keeps the rows that it had under its old name at a truncation.
