# clients-522: shifting a deferrable key deleted all but one row

**Found by** a test with the real connector and PostgreSQL.

**Showed.** After `UPDATE rules SET id = id + 1`, only the last key had a row.

**Cause.** Within the statement two rows have one key. The deletion of the older took the newer.

**Fix.** The job stops at a deletion whose transaction has inserted that key over a live row. Stopping at the insert would be wrong, since compaction, an early snapshot and an unwritten truncation all give inserts over live rows. Following both rows was weighed: it must trust `before`, and compaction would still keep the tombstone as the key's last message.

**Test.** `two_rows_with_one_key_…` in `crates/tarn/tests/jobs/debezium.rs`.

**Cost.** **Still open** where the messages do not show it: if compaction has left only the tombstone, or the older row is an export's.
