# user-507: a range that was still filling passed for full

**Found by** a test of upgrades on real processes, at f3504233.

**Showed.** One upgrade added a feature over seven days with `while_filling="partial"`, and the next changed that to `"unknown"`. The feature gave 1, where it should have given `None` or 145.

**Cause.** A stage noted when a feature had begun only under `"unknown"`, and otherwise took the history that a version would keep for the history that it had.

**Fix.** [Each feature notes from when it has all records](../filling-features.md), whatever the choice.

**Test.** `test_under_unknown_no_count_lacks_a_record_whatever_was_chosen_or_kept_before`.
