# `--revert-if` accepts a version that drops a feature

It is open. It was found by the test of the operator's tools at dd40b911.

**Promise.** upgrading.md: it is refused if the new code "migrates, discards or rewrites state".

**Trigger.** The new version replaces a feature by one of another name.

1. Score three payments of 100 for a card, with a 30-day sum `spent`.
2. Upgrade with `--revert-if "dead-letters > 1%"` to a version that has only a feature `mean`, and score one more.
3. Send undecodable records until the old version is back. Score a fifth payment.

The sum was 100, and not 400 or 500. Cards that version 2 did not score kept theirs.

**Cause,** by reading. `obstacle_to_reverting`, in tarn-cli's run/upgrade.rs, passes whatever the new plan lacks.

**Test.** It is marked `admin-9` in [test_known_issues_upgrades.py](../../python/tests/test_known_issues_upgrades.py), and is expected to fail.
