# tools-808: an output that moves past a sort misses its waiting records

It is open.

**Found by** a reading of the code and a test of a Python job on the real programs, at ab14c33d.

**Showed.** An output followed a sort, in which payment 2 waited. An upgrade with a higher version moved it in front of the sort, and it got payments 1 and 3. Moved the other way, it got 1, 2, 2 and 3. Nothing was refused, though [the manual](../../docs/upgrading.md) says that no record is lost or repeated.
SQL refuses that move, and so does every language for a lookup in which records wait ([tools-511](tools-511-a-lookup-that-had-moved.md)).

**Cause.** A plan notes what follows each lookup (`tarn/src/upgrade/lookups.rs`), but not what follows a sort, `rolling`, `reorder` or `join_as_of`. By the code, a stage with state that crosses one misses those records too, and Rust is no different.

**The likely fix.** Note what follows every stage that holds records, and refuse a crossing unless the new version consents.

**Test.** `test_an_output_that_moves_past_a_sort_gets_each_record_once_or_is_refused` in [`test_known_issues_tools_8.py`](../../python/tests/test_known_issues_tools_8.py), which is expected to fail.
