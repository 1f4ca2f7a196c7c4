# `--recover-record` recovers an earlier run of the same name

It is open. It was found by the test of the operator's tools at dd40b911.

**Promise.** troubleshooting.md: the job "takes its state from the newest checkpoint".

**Trigger.** Two runs have one name and one `--checkpoints`, and the earlier one's random id sorts first.

1. Run a job on Kafka and etcd, take a checkpoint, stop it, and empty etcd.
2. Run it again with another `--stream out=...`, and take a checkpoint. Repeat until an earlier run's folder of checkpoints sorts before the present one's.
3. Kill the job, empty etcd, and start it with the `--recover-record ID` that its refusal gives.

It took the earlier run's record, and failed at each start. Its advice, to delete the present run's claims topic, would end the chance of recovery.

**Cause,** by reading. `find`, in record_recovery.rs, takes the first instance that still has a claim, and not the rival that the refusal named.

**Test.** None yet.
