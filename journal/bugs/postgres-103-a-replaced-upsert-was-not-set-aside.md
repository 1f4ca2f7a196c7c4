# postgres-103: a bad upsert was not set aside if its key had a later one

**Found** by the test of the PostgreSQL sink at dd40b911.

**Showed.** Three records that broke a constraint never reached `tarn_refused`.

**Cause.** `DISTINCT ON` kept only a key's last record in each statement.

**Fix.** Records go in input order. A statement ends at a repeated key, and statements are pipelined. If the server finds two spellings of a key equal (SQLSTATE 21000), the batch is halved.

The server walks past every version of a row that its transaction has made. So where no trigger or constraint could tell, a hot key's first and last records in up to 8,192 are written, and those between are tried and rolled back.

**Cost.** Not measured. Each repeat of a key takes a statement, and each upsert is parsed once more. A hot key's time is expected to be quadratic within a commit if the table has a trigger, a policy, a reference to itself or a second unique index, or if refusals or changing fields cut the batch small.

**Test.** `a_batch_of_upserts_has_the_effect_of_its_records_one_by_one`, in `tarn-connectors/tests/postgres.rs`.
