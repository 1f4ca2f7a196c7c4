# sql-528: a rule with no key drops its messages' keys

Found by a test of SQL jobs against DuckDB, at f3504233.

**Showed.** After a rescale from 3 to 2, 12 of 20 cards were in several partitions of the output.

**Cause.** The sink is unkeyed, and writes its task's partition.

**Fix.** If a table has such a rule, its rows carry their messages' keys as a first field that no column has (`rows/message_key.rs`), and the sink writes that. It is taken off before any `key_by`, so no stored row has it.

**Cost.** A copy of the key for each such row, which has not been timed. The output's partitions are now as uneven as the input's keys.

**Tests** are in `python/tests/test_sql_state.py`, one of them through a rescale.
