# sql-504: a left join's condition guarded only its first key

**Found by** a test of SQL jobs on the real programs, at f3504233.

**Showed.** A payment that the guard left out failed in the second key's `CAST`, and became a dead letter in place of a row with nulls.

**Cause.** One null key is enough to match nothing, so only the first was wrapped.

**Fix.** Every left key that may fail is wrapped. The join's definition is hashed as before.

**Cost.** The guard is evaluated once more for each such key.

**Test.** `test_a_left_joins_condition_guards_every_key`, in `python/tests/test_sql.py`.
