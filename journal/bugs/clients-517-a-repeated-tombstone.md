# clients-517: a repeated tombstone deleted a live row for good

**Found by** a test with the real connector and PostgreSQL.

**Showed.** Compaction had removed the repeated deletion before it, and the repeated insert after it was dropped.

**Cause.** The tombstone was stored with the insert's position.

**Fix.** A message with no place that deletes a row clears the key's place. A tombstone is dropped only after a dropped deletion, with no gap between them.

**Test.** The oracle, `crates/tarn/tests/jobs/debezium_oracle.rs`.

**Cost.** The row is missing until its insert has been repeated.
