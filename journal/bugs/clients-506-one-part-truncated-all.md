# clients-506: truncating one part of a partitioned table deleted all parts' rows

**Found by** a test with the real connector and PostgreSQL.

**Showed.** Of keys 101 to 103, only the one that was inserted afterwards was left.

**Cause.** Nothing read which table a truncation names.

**Fix.** Each row and each truncation has a hash of its table's name. A row with another name, or none, [stops the job](../routed-topics.md) unless that has said whether its topic has several tables.

**Test.** The oracle, `crates/tarn/tests/jobs/debezium_oracle.rs`.

**Cost.** Nine bytes for each row.
