# tools-805: a discarded table stays empty if a stage with state comes before it

**Found by** a reading of the code and a test of a Python job on the real programs, at ab14c33d.

**Showed.** An as-of join's table was a window's totals. An upgrade discarded the join, and was refused with the advice to discard the source too. With both discards it ran, and a payment was joined with `None` in place of 5. The status had no warning.
A `process` that drops old versions did the same in the window's place. If that stage is discarded too, the answer is right.

**Cause.** `check_changelogs` in `tarn/src/upgrade/succession.rs` asks only that the table's sources start afresh. A window between them keeps its watermark, so all that is read again is late there.

**Fix.** The upgrade is refused while a stage with state between such a source and its table is kept, and the refusal names that stage. A `join_table` or broadcast state that the changes only pass is exempt.
A first form followed the source through the joins that it fills, and so asked for the state of stages that see only payments (edits-807).

**Test.** `a_source_is_read_again_for_a_table_only_if_nothing_on_its_way_remembers_it` in [`waiting.rs`](../../crates/tarn/tests/waiting.rs).
