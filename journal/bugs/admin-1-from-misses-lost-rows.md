# `--from` does not notice that PostgreSQL has lost rows

It is open. It was found by the test of the operator's tools at dd40b911.

**Promise.** postgres.md: if "the database has lost transactions", the job stops, "also as a new version".

**Trigger.** A restore of PostgreSQL between a savepoint and a start from it.

1. Have a job write a key's counts to a table. Send two records, copy the server's folder as a backup, and send two more.
2. Run `tarn savepoint --stop saved`, and put the backup back.
3. Start with `--from saved --yes`, in the same folder or a new one, and send two more records.

The table had 1, 2, 5 and 6, with no warning. A plain start is refused.

**Cause,** by reading. admission/import/former.rs makes up a plan with no sinks, so `former_sinks::check` has nothing to compare. A savepoint should keep each sink's count.

**Test.** It is marked `admin-1` in [test_known_issues_postgres.py](../../python/tests/test_known_issues_postgres.py), and is expected to fail.
