# known-115: upserts that were keyed by another field ended with older rows

**Found by** the test of admitted limits at dd40b911.

**Showed.** Half or all of 1,000 orders had an older status.

**Cause.** The stream's key chooses the writer, and nothing compared that with the primary key.

**Fix.** Each transaction notes in `tarn_rows` under which key each row came, and when. A record under another key is written only if its writer's read mark had passed that time, so that it comes of later input. Otherwise the job fails, and fails again after a restart (`postgres/races.rs`). A note is dropped once every writer's mark has passed it.

| turned down | why |
| --- | --- |
| Advisory locks on a sample of rows, which was built first | It missed a few rows among many, and a restart forgot what it had found |
| Refusing a key that equals no column of the primary key | Orders that are keyed by their customer are right |
| Noting nothing for a record whose key equals its primary key | Another record of that row may have another key |
| Keeping notes for good | The table would outgrow the user's, and an order could never move to another customer |

**Cost.** A keyed upsert with several writers writes and deletes a note for each row, and its sources keep a read mark. A row that changes keys within one backlog is refused, even if its records happen to be in order.

**Two holes** were found by reading that fix.

| hole | now |
| --- | --- |
| Rows were compared by their keys' JSON, so `1` and `1.0` were two, and so were a UUID in two cases and an instant in two zones | The server spells each key, unless it is plain text or digits. That takes one more query for each commit |
| A writer that gets no records tells no mark, and was taken to be less than a day behind. After an outage of a day it is not | A writer goes by that only once its connection is ten minutes old |

**By contract,** a race may go unseen. Records with different keys have no order, so either last row is that of a run without failures, and the check is only a help. Keys that are equal though the server stores them differently count as two: intervals, numbers inside `jsonb` or an array, and text under a nondeterministic collation.
The server's own hashes would tell, but that of a `bigint` has 32 bits, and each collision would fail a sound job.
A writer may also stay over a day behind another that runs. To keep notes for it would keep them for good wherever a writer has no keys at all.

**Tests.** `writers_of_a_keyed_stream_may_not_race_for_a_row` and those after it in `tarn-connectors/tests/postgres/one_by_one.rs`, the test in `races.rs`, and the last two in `python/tests/test_postgres.py`.
