# tools-809: an as-of join that is kept fails when its table is read again

It is open.

**Found by** a reading of the code and a test of a Python job on the real programs, at ab14c33d.

**Showed.** An upgrade added a second `join_as_of` of one table, and was refused with the advice to discard the table's source. With that discard the upgrade was made, and the job then failed in the first join: "a change of its table is over a day later than its lag and history allow".
The table had one deletion, which was five days old. Without it the job goes on.

**Cause.** The first join keeps its versions, and the time of the last deletion that it has forgotten. `Versions::add` in `tarn/src/operators/as_of.rs` refuses an earlier change of a key that has no version from then, and the source gives it all those again. In SQL a join's versions go with its table.

**The likely fix.** Discard a join's versions along with its table's source, as SQL does, or refuse the upgrade until the join is discarded too.

**Test.** `test_an_as_of_join_that_is_kept_survives_its_table_being_read_again` in [`test_known_issues_tools_8.py`](../../python/tests/test_known_issues_tools_8.py), which is expected to fail.
