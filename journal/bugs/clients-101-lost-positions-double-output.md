# A rollback doubles output if the sinks' own topic has lost its end

It is open. It was found by the test of clients and connectors at dd40b911.

**Promise.** guarantees.md: a lost "sink's position" is noticed "at the next rollback".

**Trigger.** An unclean election of the `-bookmarks` topic, or of `-positions` with `sink=transactional`.

1. Start three brokers, and a job with `replication.factor=2` and `--checkpoint-interval=10m`. Put that topic on brokers 2 and 3, and all others on 1 and 2. The output has two partitions.
2. Send five records of one key, take a checkpoint, and stop broker 3.
3. Send five of a key that goes to the other output partition. Once they are committed, kill the job and broker 2.
4. Start broker 3, elect it uncleanly, and start broker 2 and the job.

The last five records came twice, with no warning, in two of two runs with each sink.

**Cause,** by reading. Receipts show that the output has all that the position says, but not that it has no more. `catch_up`, in kafka/append/open.rs, searches only the partitions that the surviving bookmark lists. `judge`, in kafka/positions.rs, believes the last intent that is left. A sink should look for its producer's batches beyond the receipts.

**Test.** None yet.
