# clients-403: a takeover failed a quiet job for a race that was none

**Found by** the test of clients and connectors at 52b77b7e, before the release of [that check](known-115-writers-raced-for-a-row.md).

**Showed.** A row came under another key 5 or 40 s after its last record, just as its writer was killed. The job failed with "two writers race".

**Cause.** The read mark is in the steps' log, and in no cut. In a quiet job a cut soon follows each step, so the successor had no step to replay, and no mark for its first records.

**Fix.** A table's writer that goes by the read mark takes a step after each cut, which logs the mark again.

**Turned down.** Keeping the mark in the memo, which would be exact, but changes stored bytes for what loses nothing. Waiting for the leader's next watermark, which has no mark if a source has moved too.

**Cost.** Such a job takes a cut in every `cut-interval` while it is idle, where its read marks caused one every half second. A second takeover within about a second of the first can still find no mark.

**Still open.** In one whole run the test failed with "two writers race". A handover had come 0.65 s before its kill, which fits the cost above, though the workers' logs were not kept. Keeping the mark in the memo would mend that.
The test's timing is unchanged. That failure counts as expected only if a handover came in the 1.5 s before the kill.

**Test.** `test_a_writers_successor_knows_how_long_ago_a_row_had_its_last_record` in `python/tests/test_postgres.py`.
