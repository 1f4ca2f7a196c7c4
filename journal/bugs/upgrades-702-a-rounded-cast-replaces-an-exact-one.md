# upgrades-702: a rounded cast replaces an exact one

**Found by** a test of SQL's casts with real processes, at 28064712. It is open.

**Showed.** `SELECT CAST(note AS TIMESTAMP(3)), CAST(note AS TIMESTAMP)` gave the rounded time in both columns. The rounding is new since f3504233.

**Cause.** `Scope::visit` in `crates/tarn-sql/src/expression/mod.rs` gives the rounded cast the meaning of the exact one, so that stored state is kept. But values with one meaning share one slot, and the first is used for both.

**Likely fix.** Tell the two apart where slots and aggregates are shared, and keep the old meaning only in a stage's definition.

**Test.** `test_a_cast_to_milliseconds_rounds_only_its_own_column` in `python/tests/test_known_issues_edits_and_values.py`, which is expected to fail.
