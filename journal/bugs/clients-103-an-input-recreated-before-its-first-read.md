# clients-103: an input that changed before its first read had messages skipped

**Found by** the test of clients and connectors at dd40b911.

**Showed.** A source at `latest` waited for a table. It then used the old topic's offset in a new one, and skipped 10 of 15 messages. A topic that lost its end and grew again did the same.

**Cause.** Only a reader pinned its topic, and looked at what lay before its offset.

**Fix.** The topic is pinned before starting offsets are looked up, and their record has a landmark for each. So the job fails by name.

**Cost.** One fetch for each partition, once.

**Test.** `an_input_that_is_created_again_between_its_pin_...` in `tarn-connectors/tests/kafka/input.rs`, and `test_a_source_that_awaits_its_turn_...` in `python/tests/test_kafka_changes.py`.
