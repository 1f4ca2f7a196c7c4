# sql-511: a rule got the waiting rows of another that had been removed

**Found by** a test of SQL jobs on the real programs, at f3504233.

**Showed.** A rule for payments abroad gave three alerts for Danish ones. An upgrade that added a rule in front was refused, for the same reason.

**Cause.** Of two stages that asked for one name, the first in the file got it, and state went by names.

**Fix.** Stages are [found again by what they mean](../waiting-rows.md#names). A sort's `WHERE` is also applied again after it.

**Cost.** That `WHERE` is evaluated twice for each row that meets it.

**Test.** `test_each_rule_keeps_its_own_state_wherever_it_stands` and `test_a_row_that_has_waited_meets_the_new_condition_too`, in `python/tests/test_sql_upgrades.py`.
