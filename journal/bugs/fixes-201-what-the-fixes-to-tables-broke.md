# fixes-201 to fixes-204: what the fixes to the PostgreSQL sink broke

**Found by** the test of those fixes, before their release.

| id | showed | cause | fix |
| --- | --- | --- | --- |
| 201 | A trigger could not catch a violation, so 19 of 20 valid rows were refused | After each record all constraints were deferred, also those that are initially immediate | Each gets its first mode again |
| 202 | A trigger keeps history under a key with `now()`. A row's later upserts in one commit are refused | The records of a commit share a transaction | **Open.** A transaction for each record needs a position within a frame |
| 203 | After a restart of the primary, logins stayed with its read-only standby | The last host that took a login came first | It does so only under `target_session_attrs=read-write` |
| 204 | A missing setting or replica identity sent every row to `tarn_refused` | Their codes were not listed as the database's | They are, with those of statements that are wrong in themselves |

**Tests.** `tarn-connectors/tests/postgres` has 201 in `one_by_one.rs`, and 203 and 204 in `errors.rs`. That of 202, in `python/tests/test_postgres.py`, is expected to fail.
