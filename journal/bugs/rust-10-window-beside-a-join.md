# rust-10: a window waited for a source that did not feed it

**Found by** the test of graphs and types at dd40b911.

**Showed.** Orders that had been given to a join were not counted until a refund came.

**Cause.** `merge` moved the flow that all of a stream's clones share into the join's vertex, and a vertex has one watermark.

**Fix.** If the other stream brings a timed source, `merge` moves a copy, as `union` always did. So does a join with a timed table or broadcast state.

**Still open.** After a sort, such a join stays in its task, since a shuffle would end the order of its timers. So that sort waits for the table.

**Cost.** One more shuffle in such a job, and so another plan. If its branches join again, it is refused as with `union`.

**Tests.** `crates/tarn/tests/jobs/punctuality.rs` and `python/tests/test_punctuality.py`.
