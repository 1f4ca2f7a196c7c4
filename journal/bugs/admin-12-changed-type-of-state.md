# A Python upgrade may change its state's type with no migration

It is open. It was found by the test of the operator's tools at dd40b911.

**Promise.** upgrading.md: another type of state needs a migration, and the job fails if a row does not fit.

**Trigger.** A field's hint changes, or the state's hint names another class while the old one stays defined.

1. Have version 1 add terminal 7 to `seen: list[int]`.
2. Upgrade to a version with `seen: list[str]`, which looks for `"7"`.

The upgrade succeeded, and the terminal was called new. With another class, the stage gets the old one, and old keys' records become dead letters.

**Cause,** by reading. `check_value` asks only whether a row decodes, and not whether it fits the new hint.

**Test.** It is marked `admin-12` in [test_known_issues_upgrades.py](../../python/tests/test_known_issues_upgrades.py), and is expected to fail.
