# fixes-904: the writers of related rows hold each other up (and fixes-905)

**fixes-904 is mended, and fixes-905 is open.** Both were found by the test of [the fix of clients-401](clients-401-a-child-blocked-its-parent.md). That fix caused neither.

| id | shows | cause |
| --- | --- | --- |
| fixes-904 | A job inserts a backlog of 60,000 orders, and upserts their customers, who have a second unique column. The writers deadlock once a second, and no order is committed for 60 to 80 s. The tables then end right | Each locks the customers in the order of its own records, for a whole commit. PostgreSQL ends one of them, which starts again |
| fixes-905 | A table refers to itself and has two writers, and the job has no dead letters. Twenty valid rows fail the job, also after a restart | Each writer has a parent that the other waits for, and rolls it back while it waits itself |

**Fix of fixes-904.** The transactions of writers whose tables are related share an advisory lock (`postgres/turns.rs`). A writer that loses a deadlock tries again at once, and takes that lock alone for the rest of its session. Smaller transactions were turned down, since two records are enough for a deadlock and each costs a second.

**Cost.** One more round trip in each such transaction. After a deadlock, the job's related tables are written in turn with that writer, so one that is blocked holds up the others.

**What might mend fixes-905.** Committing the whole frames before a record that waits. To commit a part of a frame, as a job with dead letters does, would [keep a filter from resuming the job](fixes-601-half-a-frame-before-a-failure.md).

**Tests.** `the_writers_of_children_and_of_their_parents_get_past_a_deadlock`, and for fixes-905 `known_issues`, in `tarn-connectors/tests/postgres/errors.rs`.
