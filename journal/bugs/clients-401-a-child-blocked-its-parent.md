# clients-401: a row that waited for its parent blocked that parent's writer

**Found by** the test of clients and connectors at 52b77b7e, before the release of [that wait](clients-306-a-child-before-its-parent.md).

**Showed.** A job without dead letters upserted customers and inserted their orders. Within seconds it stalled for ten, and failed on a valid row.

**Cause.** The order waited within its transaction, which held `FOR KEY SHARE` on the earlier orders' customers. The upsert needed one of those before it came to the new customer. PostgreSQL sees no deadlock where one side only sleeps.

**Fix.** No wait is within a transaction any more. The writer rolls back, pauses, and writes the rest of its commit again (`postgres/parents.rs`).

**Turned down.** Committing the records before, as a job with dead letters does. A filter could then [not resume the job](fixes-601-half-a-frame-before-a-failure.md). Leaving the key out of the upsert's `SET` does not help if another column is unique.

**Cost.** Without dead letters each try writes the commit's earlier rows again, and uses up their numbers of a sequence.

**Test.** `a_record_that_waits_for_its_parent_holds_up_no_writer_of_other_parents` in `tarn-connectors/tests/postgres/errors.rs`.
