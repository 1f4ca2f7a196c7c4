# fixes-201 to fixes-206: what the fixes to the PostgreSQL sink broke or left

**Found by** the test of those fixes, before their release.

| id | showed | cause | fix |
| --- | --- | --- | --- |
| 201 | A trigger could not catch a violation, so 19 of 20 valid rows were refused | After each record all constraints were deferred, also those that are initially immediate | Each gets its first mode again |
| 202 | A trigger keeps history under a key with `now()`. A row's later upserts in one commit are refused | The records of a commit share a transaction | The records before a refused one are committed, and it is tried in a new transaction. The position then counts records within a frame. Each refusal costs a commit. Without dead letters that is done only for another table's constraint, since no filter can mend half a frame |
| 203 | After a restart of the primary, logins stayed with its read-only standby | The last host that took a login came first | It does so only under `target_session_attrs=read-write` |
| 204 | A missing setting or replica identity sent every row to `tarn_refused` | Their codes were not listed as the database's | They are, with those of statements that are wrong in themselves |
| 205 | After two writers had raced for a row, a plain restart wrote the older records | The evidence is in locks, which end with their sessions | [It is in a table](known-115-writers-raced-for-a-row.md) |
| 206 | A trigger that raises a passing code, such as `object_in_use`, is tried for good | Nothing tells it from a trigger that means "try again" | Only eight codes mean that, and the status then names the trigger's error |

**Tests.** `tarn-connectors/tests/postgres` has 201 in `one_by_one.rs`, and 203 and 204 in `errors.rs`. The others are in `python/tests/test_postgres.py`.
