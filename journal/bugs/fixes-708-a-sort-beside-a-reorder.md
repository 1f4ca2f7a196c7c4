# fixes-708: a sort on another branch keeps `reorder` waiting for a dead letter (open)

**Found by** the test of the fixes at 19c27e41. dd40b911 has it too.

**Shows.** A keyed stream feeds a sort, and also a branch with a dead letter and a `reorder`. The input goes quiet. The record after the gap had not come out after 50 s, against 6 s without the sort.

**Cause,** by reading the code. The sort holds the read mark while its records wait, and a task reports one watermark: the lowest of all its stages'. [rust-10](rust-10-window-beside-a-join.md) also comes of that one watermark.

No fix has been tried. One to try is for a sort to hold the mark only if its own records lead to a stage that goes by it.

**Test.** `test_a_sort_on_another_branch_keeps_no_key_waiting_for_a_dead_letter`, in `python/tests/test_gaps_and_tables.py`, is expected to fail.
