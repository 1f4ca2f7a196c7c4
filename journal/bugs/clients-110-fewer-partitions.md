# An output that is created again with fewer partitions gets nothing

It is open. It was found by the test of clients and connectors at dd40b911.

**Promise.** A job that cannot go on says why.

**Trigger.** The output is created again during a stop.

1. Start and stop a keyed job whose output has two partitions.
2. Delete the output, and create it with one.
3. Start the job, and send 100 records.

None came in 45 s. The job was `running`, with no warning.

**Cause,** by reading. The sink goes by the former topic's pinned count of partitions, as in brokers-6.

**Test.** None yet.
