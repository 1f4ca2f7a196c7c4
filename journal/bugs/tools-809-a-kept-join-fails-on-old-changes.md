# tools-809: an as-of join that is kept fails when its table is read again

**Found by** a reading of the code and a test of a Python job on the real programs, at ab14c33d.

**Showed.** An upgrade added a second `join_as_of` of one table, and was refused with the advice to discard the table's source. With that discard the upgrade was made, and the job then failed in the first join: "a change of its table is over a day later than its lag and history allow".
The table had one deletion, which was five days old. Without it the job goes on.

**Cause.** The first join keeps its versions, and the time of the last deletion that it has forgotten. `Versions::add` in `tarn/src/operators/as_of.rs` refuses an earlier change of a key that has no version from then, and the source gives it all those again. In SQL a join's versions go with its table.

**Fix.** The upgrade is refused until the first join is discarded too, which keeps the records that wait in it. Discarding it unasked, as SQL does, was turned down: a source may be discarded to move it to a stream that has only new changes.

**Test.** `a_source_is_read_again_for_a_table_only_if_nothing_on_its_way_remembers_it` in [`waiting.rs`](../../crates/tarn/tests/waiting.rs).
