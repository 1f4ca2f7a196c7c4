# brokers-3: what retention takes from an added partition is skipped in silence

**Found** by the test of Kafka at dd40b911.

**Showed.** A partition was added during a stop, and lost its first segments. The job ran on with 20 of 40 records.

**Cause.** The record of `Earliest` listed no partitions, so a younger one also began at its oldest message.

**Fix.** The record lists them, an import and a savepoint keep their number, and any later partition begins at offset 0. Its reader then fails the job, and `tarn recover` names what is gone.

**Cost and limits.** A source whose place `tarn recover` has given up gets a record of its own. For a job or a savepoint of an earlier release, the number is taken from the positions at its stopping point (`fencing/first_partitions.rs`).

**Tests.** `what_retention_takes_from_a_partition_that_was_added_meanwhile_is_missed`.
