# upgrades-701: two rules with one window swap their state

**Found by** a test of upgrades of SQL jobs with real processes, at 28064712.

**Showed.** Two rules for one table had the same `GROUP BY`, one with `count(*)` and one with `sum(cents)`. An upgrade that only swapped them was accepted, and neither wrote its alert for the open window. f3504233 does the same. Two rules with the same `OVER` swap their frames too, so the older one summed 110 for 111. A rule that is added in front of one with the same frame or join is refused, though the manual allows it. If the first of two such rules with windows is dropped, the refusal advises discarding the state of the one that stays.

**Cause.** `find` in `crates/tarn-sql/src/succession/names.rs` pairs stages by their definitions, and of several that are alike prefers the namesake. A window's definition leaves out its aggregates, and no definition says which rule reads it. So each rule gets the other's windows, in which its aggregate is null. `Matching::formers` then takes it for a new rule, since its constant differs from that of the former route through that stage.

**Fix.** A plan now notes the *traits* of each stage: hashes of the constants, the state, the conditions and the columns of the rules that read it (`succession/traits.rs`). Stages that are alike are paired first where all traits are the same, and then by a trait that only one old and one new stage have, in that order of kinds. If one of each is left, they are a pair. If more are, and they differ, the upgrade is refused.
A restart after a crash cannot rename stages, so it refuses rules that have changed places.

| option | why not |
| --- | --- |
| Prefer the stage with most named aggregates, and then the namesake | It was the first fix. Frames, joins and aggregates with no name still went by position |
| One stage for all rules that compute the same | Released jobs have several, of different ages, which would have to be merged |
| Pair by the most traits in common | A score always has a winner, so it would guess |
| **Pair by traits that are unique, and else refuse** | Chosen |

**Wrong guess.** The output's columns seemed enough. But the branches of a union share those, and a rule's constant has another meaning once it has been cast to its column's type.

**Cost.** An upgrade that changes the thresholds of two such rules at once is refused, unless something else tells them apart. Plans are larger by some hashes for each stage.

**Tests.** `test_rules_whose_stages_are_alike_keep_their_own_state_in_any_order` and its neighbours in `python/tests/test_sql_upgrades.py`. [The oracle](../waiting-rows.md#the-oracle) now draws such rules.

## What is left

A frame's result is stored under its stage's name. So if it waits in a later join or sort of the same rule, a new name looks like a new field, and the upgrade is refused. A plan of f3504233 has no traits but named aggregates.
