# fixes-904: the writers of related rows hold each other up (and fixes-905)

**Open.** Both were found by the test of [the fix of clients-401](clients-401-a-child-blocked-its-parent.md). That fix caused neither, and no fix has been tried.

| id | shows | cause |
| --- | --- | --- |
| fixes-904 | A job inserts a backlog of 60,000 orders, and upserts their customers, who have a second unique column. The writers deadlock once a second, and no order is committed for 60 to 80 s. The tables then end right | Each locks the customers in the order of its own records, for a whole commit. PostgreSQL ends one of them, which starts again |
| fixes-905 | A table refers to itself and has two writers, and the job has no dead letters. Twenty valid rows fail the job, also after a restart | Each writer has a parent that the other waits for, and rolls it back while it waits itself |

**What might mend them.** Smaller transactions after a deadlock, and committing the whole frames before a record that waits. To commit a part of a frame, as a job with dead letters does, would [keep a filter from resuming the job](fixes-601-half-a-frame-before-a-failure.md).

**Tests.** `known_issues` in `tarn-connectors/tests/postgres/errors.rs`.
