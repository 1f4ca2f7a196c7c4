# sql-528: a rule with no key drops its messages' keys

**Open.** Found by a test of SQL jobs against DuckDB, at f3504233.

**Showed.** After a rescale from 3 to 2, 12 of 20 cards were in several partitions of the output.

**Cause.** The sink is unkeyed, and writes its task's partition.

**The likely fix.** Carry the message's key in the row, as a field with no name, and have the sink write it.

**Test.** `test_a_rule_passes_on_its_messages_keys` in `test_known_issues_values.py`.
