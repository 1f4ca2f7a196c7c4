# clients-403: a takeover failed a quiet job for a race that was none

**Found by** the test of clients and connectors at 52b77b7e, before the release of [that check](known-115-writers-raced-for-a-row.md).

**Showed.** A row came under another key 5 or 40 s after its last record, just as its writer was killed. The job failed with "two writers race".

**Cause.** The read mark is in the steps' log, and in no cut. In a quiet job a cut soon follows each step, so the successor had no step to replay, and no mark for its first records.

**First fix.** The writer took a step after each cut, which logged the mark again. Keeping the mark in the meta was turned down, since that changes stored bytes for what loses nothing.
That was a wrong guess. A successor has no mark to log until the leader's next watermark, so a second move within about a second still found none. A whole run failed so, when a handover came 0.65 s before the test's kill.

**Fix.** Each cut holds the writer's highest mark, after the rest of its meta. The extra step is gone.

**Test.** `a_tables_writer_has_its_read_mark_from_the_cut_that_it_starts_at` in `crates/tarn/src/task/tests.rs`, and `test_a_writers_successor_knows_how_long_ago_a_row_had_its_last_record` in `python/tests/test_postgres.py`.
