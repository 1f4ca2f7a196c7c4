# A rollback waits in silence for input that Kafka has lost

It is open. It was found by the test of clients and connectors at dd40b911.

**Promise.** guarantees.md: the loss of an input's end stops the job, and "its status says what is missing".

**Trigger.** The job and its one broker die, and the input is cut back, as by a power cut.

1. Copy a topic of two partitions through a `key_by`, with `--checkpoint-interval=10m`. Send five messages to partition 0, take a checkpoint, and note the size of that partition's `.log` file.
2. Send five more. Once they are committed, kill the job and the broker, and truncate the file to that size.
3. Start both, and send a message to partition 1.

The job was still `rolling-back` after 45 s, with no warning or output. If seven other messages are first sent to partition 0, it fails and blames a clock in the stage, and `tarn recover` shows no cut.

**Cause,** by reading. A step's `Read` has no landmark, and `Source::has` waits for offsets beyond the partition's end. Fail if a replay's partition ends short.

**Test.** None yet.
