# clients-512: no field could read `infinity` or 24:00

**Found by** a test with the real connector and PostgreSQL.

**Showed.** Such rows stopped the job, even if it read the columns as text.

**Cause.** Debezium writes fixed numbers for them.

**Fix.** They become the text that an export has. The real connector showed more numbers than the find had: a snapshot has other dates than a change, and `timestamp(3)` has its own.

**Test.** `a_listed_column_is_read_by_the_rules_…` in `crates/tarn/tests/jobs/debezium.rs`.

**Cost.** None.
