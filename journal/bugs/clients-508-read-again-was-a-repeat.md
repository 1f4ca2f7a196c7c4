# clients-508: a topic that was read again left a new join empty

**Found by** a test with the real connector and PostgreSQL.

**Showed.** After `--start-at STREAM=earliest`, a second join answered `None` for every key.

**Cause.** `NAME-rows` kept its places, and dropped the whole topic as repeats.

**Fix.** Each key keeps the offset of its last message. A message at or before that can only come from a source that was sent back, so the key forgets its place. That needs no word from the import, and the keys stay for a truncation to find. A row of format 28 has no offset, so its last change is applied again.

**Test.** The oracle, `crates/tarn/tests/jobs/debezium_oracle.rs`. `test_a_topic_that_is_read_again_…` in `python/tests/test_debezium.py`.

**Cost.** A table that is kept goes through its history again, as one from `Changelog` does.
