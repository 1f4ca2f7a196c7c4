# An upgrade that takes away `on_timer` drops pending timers

It is open. It was found by the test of the operator's tools at dd40b911.

**Promise.** upgrading.md: an upgrade keeps timers, and code that would silently drop state is refused.

**Trigger.** The new version has no `on_timer` and no `discard`.

1. Have version 1 set a timer for 8 s, whose function gives a record.
2. Upgrade to a version whose stage has no `on_timer`, and wait 8 s.

The upgrade was accepted. The record never came, even after `--revert-if` had gone back.

**Cause,** by reading. `inherit` and `restore`, in operators/stateful.rs, refuse event timers that have lost their time, but not timers that have lost their function.

**Test.** It is marked `admin-10` in [test_known_issues_upgrades.py](../../python/tests/test_known_issues_upgrades.py), and is expected to fail.
