# upgrades-701: two rules with one window swap their state

**Found by** a test of upgrades of SQL jobs with real processes, at 28064712. It is mended in part.

**Showed.** Two rules for one table had the same `GROUP BY`, one with `count(*)` and one with `sum(cents)`. An upgrade that only swapped them was accepted, and neither wrote its alert for the open window. f3504233 does the same. Two rules with the same `OVER` swap their frames too, so the older one summed 110 for 111. A rule that is added in front of one with the same frame or join is refused, though the manual allows it. If the first of two such rules with windows is dropped, the refusal advises discarding the state of the one that stays.

**Cause.** `find` in `crates/tarn-sql/src/succession/names.rs` pairs stages by their definitions, and of several that are alike prefers the namesake. A window's definition leaves out its aggregates, and no definition says which rule reads it. So each rule gets the other's windows, in which its aggregate is null. `Matching::formers` then takes it for a new rule, since its constant differs from that of the former route through that stage.

**Fix.** Among stages that are alike, a stage prefers the one that has most of its named aggregates, and only then its namesake.

**Still open.** Frames, joins, and windows that no named aggregate tells apart still go by the name. They should go by the rule that reads them.

**Test.** `test_two_rules_with_one_window_keep_their_open_windows_when_they_change_places` in `python/tests/test_known_issues_edits_and_values.py`.
