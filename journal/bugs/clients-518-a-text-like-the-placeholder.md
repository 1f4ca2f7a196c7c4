# clients-518: a text that equals Debezium's placeholder was not read

**Found by** a test with the real connector and PostgreSQL.

**Showed.** A snapshot's row with that name was a dead letter, and an update kept the old name.

**Cause.** Placeholders were looked for in every kind of change.

**Fix.** There is none in a snapshot's row, in an export's, in MySQL's changes, or in an insert of PostgreSQL's that lacks the header `__debezium.oldkey`. Nor is there one in an update whose `before` has the key's last value. Merely having the column is not enough, since `before` has defaults for what a replica identity lacks.

**Test.** `a_text_that_reads_as_a_placeholder_…` in `crates/tarn/tests/jobs/debezium.rs`.

**Cost.** A row's null columns are kept by name. **Still open:** without `before`, such an update has the same bytes as one that leaves the column out.
