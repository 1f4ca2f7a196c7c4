# lifecycle-2: the `--start-at` of a move empties a table that an upgrade adds

**Found** by the test of a job's life cycle at dd40b911.

**Showed.** After a move with `--start-at latest`, a later version's table skipped its changelog.

**Cause.** The setting overrode the code's starting offsets in every process and version.

**Fix.** Only the import reads it, as in [tools-9](tools-9-start-at-only-at-coordinators.md).

**Cost and limits.** None beyond that.

**Tests.** `test_nor_one_that_a_later_upgrade_adds`.
