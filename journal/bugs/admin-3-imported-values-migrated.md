# `--import` beside `--from` migrates values that are in the new type

It is open. It was found by the test of the operator's tools at dd40b911.

**Promise.** savepoints.md: `--import` "gives a stage's values".

**Trigger.** The savepoint lacks the stage, and the code has a migration for it.

1. Take a savepoint of version 1.
2. In version 3, add a stage `spent`, with `job.migrate("spent", times_100, since=3)`.
3. Start it with `--from saved --import spent=cents.parquet`, where a key has 250.

The key had 25000. Without `--from` it has 250.

**Cause,** by reading. admission/import/former.rs takes that stage's shapes from the new code, but gives the plan the savepoint's version.

**Test.** It is marked `admin-3` in [test_known_issues_upgrades.py](../../python/tests/test_known_issues_upgrades.py), and is expected to fail.
