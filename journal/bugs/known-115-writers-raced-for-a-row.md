# known-115: upserts that were keyed by another field ended with older rows

**Found by** the test of admitted limits at dd40b911.

**Showed.** Half or all of 1,000 orders had an older status.

**Cause.** The stream's key chooses the writer, and nothing compared that with the primary key.

**Fix.** Each writer of a keyed stream holds advisory locks for the 32 lowest hashes among its rows of the last half minute. One that finds a lock taken by another fails the job before it commits (`postgres/races.rs`).

**Turned down.** Refusing a key that equals no column of the primary key. Orders that are keyed by their customer are right, and would be refused.

**Cost.** Each such record is parsed once more. It is a sample, so a race for a few rows among many goes unnoticed.

**Test.** `writers_of_a_keyed_stream_may_not_race_for_a_row` in `tarn-connectors/tests/postgres/one_by_one.rs`.
