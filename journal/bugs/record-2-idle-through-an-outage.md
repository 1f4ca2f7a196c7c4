# An idle partition stays idle while its broker is out of reach

It is open. It was found by the test of the core's record of inputs, calls and outputs at dd40b911.

**Promise.** mechanisms.md: "a failure delays windows but makes no record late".

**Trigger.** All workers lose the broker of an idle partition, and its producer does not.

1. Start four brokers. Give the input two partitions, and have partition 0 led by a broker that leads no part of the ledger.
2. Count by windows of one second, with `lag=1` and `idle_after=2`. Write only to partition 1 for five seconds.
3. Cut all workers from that broker for 8 s. Meanwhile write to both partitions in turn, with the present time.

39 of 92 records were late with dropped packets, and 51 of 117 and 88 of 180 with resets. None of 278 was if the partition woke 2 s before the cut.

**Cause,** by reading. `Quiet`, in worker/source/idleness.rs, changes only when a poll returns, and a poll retries for 12 s. Take idleness back once the last answer is old.

**Test.** None yet.
