# After `tarn recover`, a restore of PostgreSQL goes unnoticed

It is open. It was found by the test of the operator's tools at dd40b911.

**Promise.** postgres.md: if "the database has lost transactions", the job stops, "also as a new version".

**Trigger.** The restore comes before the table has had another row.

1. Have a job write a key's counts to a table. Send two records, copy the server's folder as a backup, and send two more.
2. Stop the job, rename the table, and start the job, which fails. Rename the table back, and run `tarn recover --yes`.
3. Stop the job, put the backup back, start the job, and send two more records.

The table had 1, 2, 5 and 6, with no warning. With a restart in place of the recovery, the last start is refused.

**Cause,** by reading. A waiver has sinks count afresh, and keeps no former counts. It should store the positions that it found as former sinks.

**Test.** It is marked `admin-5` in [test_known_issues_postgres.py](../../python/tests/test_known_issues_postgres.py), and is expected to fail.
