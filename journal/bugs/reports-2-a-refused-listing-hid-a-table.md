# reports-2 and reports-10: a table's old files were counted

**Found** by trying what users of other systems have reported, at 519d9e4a.

| id | showed | cause | fix |
| --- | --- | --- | --- |
| reports-2 | A token expired during the last download, and a compacted Delta table gave 40 rows for 20 | Any error was taken for an empty `_delta_log`, and the look came after the downloads | Look first. A listing that fails is an error |
| reports-10 | So did a Paimon table, with no fault | Its marks were not known | `snapshot/snapshot-N` beside `schema/schema-N` marks one |

Within the folder that the user names, the marks are found in the one listing that finds the files, so they cost no request. Above it, each costs one.
There only a denial of access is passed over, since a role is often limited to one prefix. It goes by the error's code: an unknown key or a skewed clock has the status 403 too.

**Limits.** A table's root that is closed to the user cannot be seen. Nor can a table with no mark in its folder, whose catalog is in a database.

**Test.** `python/tests/test_backfill_tables.py`.
