# clients-518: a text that equals Debezium's placeholder was not read

**Found by** a test with the real connector and PostgreSQL.

**Showed.** A snapshot's row with that name was a dead letter, and an update kept the old name.

**Cause.** Placeholders were looked for in every kind of change.

**Fix.** There is none in a snapshot's row, in an export's or in MySQL's changes. Nor is there one in an update whose `before` has the key's last value. Merely having the column is not enough, since `before` has defaults for what a replica identity lacks.

**Test.** `a_text_that_reads_as_a_placeholder_…` in `crates/tarn/tests/jobs/debezium.rs`.

**Cost.** A row's null columns are kept by name. **Still open:** an insert with that text stops the job, since an update that brings a row into a publication's filter comes as an insert. And without `before`, such an update has the same bytes as one that leaves the column out.
