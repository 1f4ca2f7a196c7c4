# fixes-402: copies of a savepoint's timer shared a call id

**Found** by the test of the fixes to calls at f791e1a9. dd40b911 is right.

**Showed.** A savepoint was mended by copying timers' rows to other keys. Four calls had two idempotency keys.

**Cause.** record-1's fix put a timer's `root` in place of its key, and the copies had the same root.

**Fix.** The column `lineage` is saved mixed with a hash of the row's stage, key and due time. An unchanged row gets its lineage back, and any other gets a new one.

**Cost.** A timer whose due time is edited gets a new id. So, once, do the timers of earlier savepoints. Two rows that are equal in every column still share one.

**Test.** `test_copies_of_a_savepoints_timer_have_keys_of_their_own`, in `python/tests/test_call_ids.py`.
