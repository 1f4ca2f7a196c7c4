# clients-111: an upsert on a `DEFERRABLE` primary key was taken for an outage

**Found by** the test of clients and connectors at dd40b911.

**Showed.** No row was written, and the status said that PostgreSQL was unavailable.

**Cause.** `ON CONFLICT` cannot use such a key, and its error was not listed.

**Fix.** The job refuses the key by name as it starts. See [postgres-105](postgres-105-a-triggers-error-was-taken-for-an-outage.md).

**Cost.** None.

**Test.** `a_table_that_cannot_keep_the_promises_...` in `tarn-connectors/tests/postgres/errors.rs`.
