# A table that gains a source which the job already reads lacks its entries

It is open. It was found by the test of the operator's tools at dd40b911.

**Promise.** time-and-tables.md: a changelog is loaded before the stream starts.

**Trigger.** An upgrade feeds an existing table from another table's source.

1. Join a stream with the tables `own` and `shared`. Send `("a", 5)` to `shared`.
2. Upgrade, with `own.union(shared)` in the first join.
3. Send `a` to the stream.

The joins gave `None` and 5. A new table on an old source is refused.

**Cause,** by reading. `check_changelogs`, in succession.rs, looks only at tables that are no heirs. The plan does not say which sources fed each.

**Test.** It is marked `admin-8` in [test_known_issues_upgrades.py](../../python/tests/test_known_issues_upgrades.py), and is expected to fail.
