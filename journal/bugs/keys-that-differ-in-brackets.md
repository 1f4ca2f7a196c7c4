# Two keys that differ only in brackets were refused

**Found by** [queries that were written after reading the compiler](../audit-of-sql-and-lenders.md#sql).

**Showed.** `GROUP BY (n + 1) * 2, n + 1 * 2` was refused for a duplicate name.

**Cause.** DataFusion names a column by its expression, printed without brackets.

**Fix.** An operand that needs its brackets is wrapped in the call that already labels casts. That call is no part of a meaning, so no stored state changes.

**Test.** `test_keys_that_differ_only_in_their_brackets_can_be_grouped_by_together` in `python/tests/test_sql_values.py`.
