# fixes-708: a sort on another branch keeps `reorder` waiting for a dead letter

**Found by** the test of the fixes at 19c27e41. dd40b911 has it too.

**Showed.** A keyed stream feeds a sort, and also a branch with a dead letter and a `reorder`. The input goes quiet. The record after the gap had not come out after 50 s, against 6 s without the sort.

It also made a `reorder` seem to release other records after a savepoint: a job with sorts beside it gave 241 with no savepoint, and 281 after one of dd40b911 or of this release. With the fix, it gives the same 680 with and without one of dd40b911.

**Cause.** The sort holds the read mark while its records wait, and a task reports one watermark: the lowest of all its stages'. [rust-10](rust-10-window-beside-a-join.md) also comes of that one watermark.

**Fix.** A sort or a rolling aggregate holds the mark only if its own records reach a stage that goes by it.

**What is left.** If they do, it holds the mark for the task's other branches too. Only a mark for each edge would end that.

**Cost.** None.

**Tests.** `test_a_sort_on_another_branch_keeps_no_key_waiting_for_a_dead_letter`, in `python/tests/test_gaps_and_tables.py`, and an expected failure after it.
