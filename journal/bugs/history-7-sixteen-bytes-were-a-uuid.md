# history-7: any 16 bytes became a UUID

**Found by** the test of backfills from files at dd40b911.

**Showed.** A card's number became a UUID, so the live card had no history.

**Cause.** The length decided.

**Fix.** Parquet's logical type decides.

**Cost.** UUIDs that were saved as plain bytes are refused for a text field.

**Test.** The case "sixteen bytes" and the case "a uuid" in `python/tests/test_backfill_files.py`.
