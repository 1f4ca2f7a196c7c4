# An input that is created again while its source waits loses its first messages

It is open. It was found by the test of clients and connectors at dd40b911.

**Promise.** kafka.md: the job stops if an input "has been deleted, or deleted and created again".

**Trigger.** A source has fixed its starting offsets, but waits for a table.

1. Put ten messages in a topic. Start a job that reads it from `latest`, and joins it with a table whose topic does not exist yet.
2. Delete the input, create it again, and send 15 messages.
3. Create the table's topic.

Only the last five came out, with no warning.

**Cause,** by reading. Only a reader pins its topic. The record in worker/source/starting_offsets.rs has neither the topic's id nor landmarks. Take both when the offsets are fixed.

**Test.** It is marked `clients-103` in [test_known_issues_kafka.py](../../python/tests/test_known_issues_kafka.py), and is expected to fail.
