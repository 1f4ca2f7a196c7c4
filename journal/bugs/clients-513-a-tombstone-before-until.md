# clients-513: a backfill's `--until` skipped a later tombstone

**Found by** a test with the real connector and PostgreSQL.

**Showed.** A row that was deleted after the export stayed for good.

**Cause.** A tombstone's event time is 0, so that it moves no watermark, and the boundary took that for a time before `--until`.

**Fix.** The boundary judges such an event by its message's time. That alone would lose a row: if a key is deleted and inserted just before `--until`, only the tombstone would count. So counted events still reach the table, marked. It drops them while a key has only its export's row, and otherwise applies them.

**Test.** `test_a_tombstone_from_after_a_backfill_…` in `python/tests/test_debezium.py`.

**Cost.** Counted changes pass through one shuffle.
