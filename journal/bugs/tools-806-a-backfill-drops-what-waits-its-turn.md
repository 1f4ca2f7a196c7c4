# tools-806: a backfill drops the records that are left in a `reorder`

**Found by** a reading of the code and a test of a Python job on the real programs, at ab14c33d.

**Showed.** A file had one account's entries 0 to 999, but for number 1. The backfill read 999 rows, wrote one, and said that it was complete. It named neither the stage nor the 998 records. With that number it wrote all 1,000.
[The manual](../../docs/time-and-tables.md#reordering) says that `reorder` drops nothing, and that the status warns of a key that waits.

**Cause.** A `reorder` waits for a missing number for good, and a backfill has no status. Without `--save`, nothing looks at what the stage holds after the last round (`tarn/src/backfill/task.rs`).

**Fix.** In a backfill the stage notes each key that has records waiting. If any is left after the last round, the backfill fails before it writes output, and names the stage, a key and the missing number. With `--save` the records go to the savepoint, as before.
To give them in their order would have made output that no live job gives, and that a ledger must not have.

**Test.** [`test_stranded_records.py`](../../python/tests/test_stranded_records.py).

**Cost.** In a backfill, a copy of each key that has records waiting, outside the memory budget. An export that ends with a gap now needs `--save`.
