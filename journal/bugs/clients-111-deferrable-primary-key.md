# An upsert on a `DEFERRABLE` primary key is taken for an outage

It is open. It was found by the test of clients and connectors at dd40b911.

**Promise.** postgres.md: a row is written or set aside, or the job fails and says why.

**Trigger.** `ON CONFLICT` cannot use such a key.

1. Create `shops (id int PRIMARY KEY DEFERRABLE, cents int)`.
2. Send one record to `sink_to_table("shops", upsert=True)`.

After 15 s there was no row, and the status said "PostgreSQL is unavailable".

**Cause,** by reading. As in postgres-105, postgres/server.rs takes any SQLSTATE that it does not list for an outage. `Target::look_up` should also refuse the key.

**Test.** It is marked `clients-111` in [test_known_issues_postgres.py](../../python/tests/test_known_issues_postgres.py), and is expected to fail.
