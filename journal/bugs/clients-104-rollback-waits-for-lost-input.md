# clients-104: a rollback waited in silence for input that Kafka had lost

**Found by** the test of clients and connectors at dd40b911.

**Showed.** The input was cut back to where it was at the checkpoint. The job was still `rolling-back` after 45 s.

**Cause.** A replay waited for offsets beyond the partition's end.

**Fix.** It fails the job by name once the store has said for 30 s that it has nothing more.

**Cost.** None. If the partition has grown again, the job still fails with words that blame a stage, since a step's offsets have no landmark.

**Test.** `test_a_replay_fails_by_name_...` in `python/tests/test_kafka_changes.py`.
