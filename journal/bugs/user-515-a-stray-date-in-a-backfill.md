# user-515: one stray date in a backfill made two days of live records late

**Found by** a test of a fraud team's pipelines on real processes, at f3504233.

**Showed.** An export was three days old, and one of its 1,000 rows was dated two days ahead. The live job dropped 1,949 of the next 3,000 payments as late.

**Cause.** A backfill held a time only against the real clock, so the saved watermark followed that row.

**Fix.** With `--save`, a stream ends at its last row before any gap of over `ahead_at_most` among its last eight rows. Its watermark and its read mark stop there, and later rows are saved as waiting. Eight such rows look like a real gap, so that case [stays open](../../docs/known-issues.md#backlogs-and-backfills).

**Test.** [`test_backfill_ends.py`](../../python/tests/test_backfill_ends.py).

**Cost.** If a stream's rows really are hours apart, the saved watermark is up to seven rows further back, so more results come out of the live job and fewer out of the backfill. `--until` avoids that.
