# tools-806: a backfill drops the records that are left in a `reorder`

It is open.

**Found by** a reading of the code and a test of a Python job on the real programs, at ab14c33d.

**Showed.** A file had one account's entries 0 to 999, but for number 1. The backfill read 999 rows, wrote one, and said that it was complete. It named neither the stage nor the 998 records. With that number it wrote all 1,000.
[The manual](../../docs/time-and-tables.md#reordering) says that `reorder` drops nothing, and that the status warns of a key that waits.

**Cause.** A `reorder` waits for a missing number for good, and a backfill has no status. Without `--save`, nothing looks at what the stage holds after the last round (`tarn/src/backfill/task.rs`).

**The likely fix.** Fail the backfill, and name the stage, a key and the missing number. Or give the records in their order, with a warning.

**Test.** `test_a_backfill_gives_or_names_the_records_that_are_left_in_a_reorder` in [`test_known_issues_tools_8.py`](../../python/tests/test_known_issues_tools_8.py), which is expected to fail.
