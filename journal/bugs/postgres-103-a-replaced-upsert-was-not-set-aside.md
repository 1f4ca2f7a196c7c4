# postgres-103: a bad upsert was not set aside if its key had a later one

**Found by** the test of the PostgreSQL sink at dd40b911.

**Showed.** Three records that broke a constraint never reached `tarn_refused`.

**Cause.** `DISTINCT ON` kept only a key's last record, and sorted the rest. Inserts differed from their records one by one too: `AFTER` triggers and references to the table itself saw later rows.

**Fix.** The catalog says whether a table could tell a batch from its records (`postgres/batching.rs`), and is asked again in each commit. If it could, each record has a statement, and 64 are sent at once. If not, one statement writes each key's last record in the place of its first, and passes the others to `ON CONFLICT DO NOTHING`, which checks them.

**Turned down.** A statement for each repeat of a key in every table. The server walks past every version of a row that its transaction has made, so a hot key is quadratic. Where records must go alone, a transaction therefore ends with the frame that brings it to 32 KiB.

**Cost.** Thousands of upserts a second, from a Python job with one writer. Each is the range of three runs of 100,000, on four cores of a busy machine. The two builds were not timed in turn. `measure_upserts` times the sink alone.

| table | keys | dd40b911 | now |
| --- | --- | --- | --- |
| Plain | 1 | 150 to 169 | 79 to 90 |
| Plain | 100,000 | 72 to 123 | 61 to 100 |
| With a trigger | 1 | 102 to 149 | 15 |
| With a trigger | 100,000 | 71 to 107 | 17 to 22 |

**Test.** `random_batches_have_the_effect_of_a_transaction_for_each_record` in `tarn-connectors/tests/postgres/one_by_one.rs`.
