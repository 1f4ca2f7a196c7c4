# `tarn recover` hides a table's lost rows if Kafka's positions are gone too

It is open. It was found by the test of the operator's tools at dd40b911.

**Promise.** troubleshooting.md: "Consent holds only for the failure and the losses that were shown".

**Trigger.** A job on Kafka writes both a topic and a table, and both stores lose data.

1. Have a job write a key's counts to a table. Send two records, copy the server's folder as a backup, and send two more.
2. Stop the job, put the backup back, and delete the job's `-positions` and `-bookmarks` topics.
3. Start the job, which fails, and run `tarn recover --yes`.

It said only that output "may be repeated", but rows 3 and 4 were gone. If Kafka has lost nothing, it shows their loss.

**Cause,** by reading. In `assess_outputs`, in coordinator/operations/losses.rs, a stream's `is_lost` skips the check of tables.

**Test.** It is marked `admin-13` in [test_known_issues_postgres.py](../../python/tests/test_known_issues_postgres.py), and is expected to fail.
