# services-503: a reload brought deleted keys back

**Found by** a test with a real broker that compacts within seconds.

**Showed.** Eight deleted cards had a limit again, after their topic had been given more partitions.

**Cause.** Kafka compacts each partition by itself, by the bytes of the keys. A tombstone elsewhere removes nothing, and is dropped in time.

**Fix.** A table notes in its meta that a key has come from two partitions or under two spellings. The reload is refused then, and also if the topic has more partitions than when the source began. Earlier formats noted neither, so a job that began in one is refused.

**Test.** `test_a_table_is_loaded_again_only_if_…` in `python/tests/test_tombstones.py`.

**Cost.** Five bytes for each key of a table. If the only sign of a split key is a tombstone that was written and dropped during the stop, nothing shows it.
