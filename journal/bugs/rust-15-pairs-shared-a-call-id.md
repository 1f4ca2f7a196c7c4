# rust-15: the pairs (a, b) and (b, a) shared a call id

**Found by** the test of operators, at dd40b911.

**Showed.** A stream that was joined with a filter of itself gave 15 ids for 25 pairs.

**Cause.** A pair's lineage scrambled the left one and added the right one. One more stage on the right made that symmetric.

**Fix.** The two are hashed as an ordered pair.

**Cost.** Pairs' ids change once.

**Test.** `each_pair_of_a_stream_that_is_joined_with_itself_...` in `tarn/tests/jobs/call_ids.rs`.

**The reproducer** needs an adapted copy with `read_only=True`, which keeps the derived ids that it checks. A write after a join of a stream with itself [must now be named](../named-calls.md).
