# Going back past `change_default` changes keys' values

It is open. It was found by the test of the operator's tools at dd40b911.

**Promise.** upgrading.md: `--revert-if` is refused if the old code could not go on from the new.

**Trigger.** A key's value equals the new version's default.

1. In version 1, whose default limit is 50, set a card's limit to 100.
2. Upgrade with `--revert-if "dead-letters > 1%"` to a version 2 whose default is 100, with `change_default(stage, since=2)`. Have it read the card.
3. Send undecodable records until the old version is back.

The card's limit was 50. `--downgrade` does the same.

**Cause,** by reading. python/tarn/job.py renames the default's note, so that it is compared in neither direction. `changes_state_since` does not know of the call.

**Test.** It is marked `admin-4` in [test_known_issues_upgrades.py](../../python/tests/test_known_issues_upgrades.py), and is expected to fail.
