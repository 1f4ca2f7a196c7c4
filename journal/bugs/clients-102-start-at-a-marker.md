# A start at a time begins at a transaction's marker

It is open. It was found by the test of clients and connectors at dd40b911.

**Promise.** kafka.md: "The first message of that time or later".

**Trigger.** A transactional producer gives messages their event times, as `timed_sink` does.

1. Write one message for each of ten past days, 0 to 9, each with that day's timestamp and in its own transaction.
2. Start a source with `start` at day 8.

It read days 1 to 9. With an open transaction ahead of plain messages, it read 0 to 9.

**Cause,** by reading. ListOffsets matches markers, which bear the time of the commit, and sees nothing past the stable offset. kafka/client/offsets.rs does not check its answer. Read on to the first committed message of that time.

**Test.** It is marked `clients-102` in [test_known_issues_kafka.py](../../python/tests/test_known_issues_kafka.py), and is expected to fail.
