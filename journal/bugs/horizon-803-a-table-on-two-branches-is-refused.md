# horizon-803: a backfill refuses a table that is joined on a plain branch and on a sorted one

It is open. It came with the fix of [time-702](time-702-a-table-that-is-joined-twice.md).

**Found by** backfills of a Python job with the code before and after that fix.

**Showed.** After one `key_by`, a job joins its payments with a table, and also sorts them and joins those with the same table. Neither join follows the other. The backfill is refused, since "records that have waited for the watermark would not meet" the table as it was.
The earlier code gave all 1,000 payments the right row on both branches, with 1,000 changes between them. Another `key_by` behind the sort avoids the refusal, but the message does not say so.

**Cause.** `vet` in `tarn/src/backfill/joins.rs` counts every join whose records have not waited, and not only those on the way to the join that it checks.

**The likely fix.** Count only those, if the oracle agrees that the others are exact. Or else name the `key_by` in the refusal.

**Test.** [`test_known_issues_horizon_8.py`](../../python/tests/test_known_issues_horizon_8.py).
