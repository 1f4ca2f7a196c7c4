# upgrades-707: rules that read the clock take more stages

**Found by** a test that moved stopped jobs from f3504233 to the next release, with real processes, at 28064712.

**Showed.** A hundred rules had `now()` in their `WHERE`, and a computed column. The job ran under f3504233, and the next release refuses the same file with "has 254 stages before it, so put a key_by among them". The limit for such rules has fallen from 126 to 84. That for rules on a view with `WHERE` and `OVER` has fallen from 125 to 124.

**Cause.** `filter_by` in `crates/tarn-sql/src/plan/relation.rs` applies a condition with a draw or the clock at once, in stages of its own, so that all readers get the same rows. It does so for a rule's own condition too, which has one reader.

**Fix.** That is done only at the end of a view or a named subquery. That alone would still have cost a rule on such a view one more stage. So rows that a condition has failed are now dropped within its stage, and a rule takes one where it took two.

**Cost.** The status has no figures of its own for a `WHERE`.

**Test.** `test_a_hundred_rules_may_compare_a_time_with_the_clock` in `python/tests/test_known_issues_edits_and_values.py`.
