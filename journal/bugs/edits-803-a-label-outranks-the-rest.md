# edits-803: a rule that takes another's label takes its state too

**Found by** a reading of the code and a test of a SQL job on the real programs, at 6965e4c3.

**Showed.** The rule `'low' ... WHERE n > 2` had run for long, and `'high' ... WHERE n > 1000` had just been added with the same frame of 30 days. An upgrade changed only their labels, to `'high'` and `'critical'`. It was accepted, and the first rule wrote no more alerts, since it had got the frame that was still filling.
With two windows that have different aggregates, the same edit is refused. ab14c33d is right in both cases.

**Cause.** `pair_alike` in `crates/tarn-sql/src/succession/names.rs` takes the first kind of trait that links two stages, and constants come first. It does so even if the state, the conditions and the order all link them otherwise.

**Fix.** The kinds of trait have no order. Where they disagree, the pair with more kinds wins, and a tie is refused. So the case of frames is now refused, and that of windows is accepted.

**Test.** `test_a_rule_keeps_its_frame_when_it_takes_the_label_that_another_has_had` in [`test_sql_later_upgrades.py`](../../python/tests/test_sql_later_upgrades.py).
