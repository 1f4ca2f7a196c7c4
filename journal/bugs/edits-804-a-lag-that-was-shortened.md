# edits-804: a lag that an earlier upgrade has shortened ends the filling too soon

**Found by** a reading of the code and a test of a SQL job on the real programs, at 6965e4c3.

**Showed.** One upgrade shortened a table's lag from 600 s to 5 s. The next added a frame before the table had had another row. It gave the counts 1, 2, 3 and 4, where the first three should have been null. With both edits in one upgrade it is right. ab14c33d withholds nothing.

**Cause.** `openings` in `crates/tarn-sql/src/succession/gaps.rs` adds the last version's lag to a watermark that was made with the lag before that.

**Fix.** An upgrade that shortens a lag leaves the source's latest time among the gaps, and later ones take that if it is higher.

**Test.** `test_a_new_frame_is_withheld_though_the_last_upgrade_has_shortened_the_lag` in [`test_sql_later_upgrades.py`](../../python/tests/test_sql_later_upgrades.py).
