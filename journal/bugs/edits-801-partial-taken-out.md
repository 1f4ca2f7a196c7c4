# edits-801: full frames are null again once partial values are taken back

**Found by** a reading of the code and a test of a SQL job on the real programs, at 6965e4c3.

**Showed.** An upgrade added a `lag` and a frame of `ROWS 3` under `SET while_filling = 'partial'`, and their key had 18 rows. The next upgrade took the setting out, as [the manual](../../docs/sql.md#while-a-rule-fills) offers. The key's next row had a null `lag`, and its next three a null count. That happens to every key, so a rule with `lag(x) IS NULL` fires for all of them. ab14c33d has no such setting.

**Cause.** Under that setting, `Stage::build` in `crates/tarn-sql/src/plan/over.rs` gives the stage an empty `Lack`. So `is_full` does not count a key's rows since the gap.

**Fix.** They are always counted, and the setting decides only whether a value is withheld.

**Test.** `test_a_frame_that_has_filled_stays_full_when_partial_values_are_taken_back` in [`test_sql_later_upgrades.py`](../../python/tests/test_sql_later_upgrades.py).
