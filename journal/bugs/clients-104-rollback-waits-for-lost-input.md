# clients-104: a rollback waited in silence for input that Kafka had lost

**Found by** the test of clients and connectors at dd40b911.

**Showed.** The input was cut back to where it was at the checkpoint. The job was still `rolling-back` after 45 s.

**Cause.** A replay waited for offsets beyond the partition's end.

**Fix.** It fails the job by name once the store has said for 30 s that it has nothing more. The partition may also have grown again. So a step logs a checksum of the last message of each read, and a replay that finds another names the input, and no stage.

**Cost.** Four bytes in each step of a source.

**Tests.** `test_a_replay_fails_by_name_...` and `test_a_replay_names_an_input_...` in `python/tests/test_kafka_changes.py`.
