# A crash of PostgreSQL empties an `UNLOGGED` table unnoticed

It is open. It was found by the test of clients and connectors at dd40b911.

**Promise.** postgres.md: the job stops if the database has lost transactions.

**Trigger.** The user has chosen an `UNLOGGED` table, which the manual does not rule out. The test of the operator's tools found this too, as admin-6.

1. `CREATE UNLOGGED TABLE`, and have a job write two rows to it.
2. Kill the server with SIGKILL, start it, and send two more records.

The table had only the last two rows, and the job gave no warning.

**Cause,** by reading. `tarn_sinks` is logged, and survives. `Target::look_up` should refuse a table or a partition by its `relpersistence`.

**Test.** It is marked `clients-105` in [test_known_issues_postgres.py](../../python/tests/test_known_issues_postgres.py), and is expected to fail.
