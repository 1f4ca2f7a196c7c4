# sql-525: a rule that was split lost its waiting rows, and a merge wrote them twice

**Found by** a test of SQL jobs on the real programs, at f3504233.

**Showed.** Alerts 1 and 4 after the split, and 1, 2, 2, 3, 3, 4 after the merge.

**Cause.** A move was seen only if one route went and another came.

**Fix.** Each route's conditions and constants are noted. One that comes or goes while another from its source changes needs consent, unless a constant shows that they write different rows.

**Cost.** To edit one rule and add another for the same table can take two upgrades.

**Test.** `test_a_rule_that_is_split_or_merged_across_waiting_rows_is_refused`, in `python/tests/test_sql_upgrades.py`.
