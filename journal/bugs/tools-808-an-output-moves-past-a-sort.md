# tools-808: an output that moves past a sort misses its waiting records

**Found by** a reading of the code and a test of a Python job on the real programs, at ab14c33d.

**Showed.** An output followed a sort, in which payment 2 waited. An upgrade with a higher version moved it in front of the sort, and it got payments 1 and 3. Moved the other way, it got 1, 2, 2 and 3. Nothing was refused, though [the manual](../../docs/upgrading.md) says that no record is lost or repeated.
SQL refuses that move, and so does every language for a lookup in which records wait ([tools-511](tools-511-a-lookup-that-had-moved.md)).

**Cause.** A plan notes what follows each lookup (`tarn/src/upgrade/lookups.rs`), but not what follows a sort, `rolling`, `reorder` or `join_as_of`. By the code, a stage with state that crosses one misses those records too, and Rust is no different.

**Fix.** A plan notes, for each stage in which records wait, by how many ways its records reach each output, lookup and stage with state *after* it, and by how many *beside* it. If one count rises and the other falls, the upgrade is refused, unless the version discards `HOLDER>NAME`. A branch that is only added or dropped is not refused.
A first form noted only on which side each lay, and so missed a rule that moved while another wrote the same stream (edits-808).

**Cost.** It is refused even if no record waits at that moment, as in SQL. The plans of f3504233 have no such note, so the upgrade from that release is not checked.

**Test.** `nothing_that_counts_may_cross_a_sort_without_consent` in [`waiting.rs`](../../crates/tarn/tests/waiting.rs).
