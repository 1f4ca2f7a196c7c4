# reports-503: MySQL's times were read in PostgreSQL's units

**Found by** a test with messages that were made by hand after Debezium's manual.

**Showed.** A `DATETIME` became a day in January 1970.

**Cause.** A listed type had one meaning.

**Fix.** It has one for each database, by the message's `connector`, and their own names are accepted. A plain `timestamp` that MySQL writes as a number is refused. So is a key whose listed type differs, since a tombstone names no connector.

**Test.** `a_listed_column_is_read_by_the_rules_…` in `crates/tarn/tests/jobs/debezium.rs`.

**Cost.** A job that listed `DATETIME(6)` as `timestamp` must correct that.
