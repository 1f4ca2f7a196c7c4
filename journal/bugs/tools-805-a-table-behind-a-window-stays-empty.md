# tools-805: a discarded table stays empty if a stage with state comes before it

It is open.

**Found by** a reading of the code and a test of a Python job on the real programs, at ab14c33d.

**Showed.** An as-of join's table was a window's totals. An upgrade discarded the join, and was refused with the advice to discard the source too. With both discards it ran, and a payment was joined with `None` in place of 5. The status had no warning.
A `process` that drops old versions did the same in the window's place. If that stage is discarded too, the answer is right.

**Cause.** `check_changelogs` in `tarn/src/upgrade/succession.rs` asks only that the table's sources start afresh. A window between them keeps its watermark, so all that is read again is late there.

**The likely fix.** Refuse the upgrade unless each stage with state between the sources and the table is new or discarded too, and name those in the advice.

**Test.** `test_a_discarded_table_behind_a_window_is_filled_again_or_refused` in [`test_known_issues_tools_8.py`](../../python/tests/test_known_issues_tools_8.py), which is expected to fail.
