# known-106-lag: a record that was later than `lag` was answered without its history

**Found by** the test of the manual's caveats at dd40b911.

**Showed.** On a key with 18 records, one that was 30 hours late got a count of 1 and not 2, with no mark.

**Cause.** Its range had been dropped, since state is bounded, and nothing showed that.

**Fix.** What is dropped leaves [a trace](fixes-401-none-without-a-loss.md). A record that is later than `lag` gets `None` for each range that meets what has been dropped, and still counts for the others. A key with up to 32 buckets drops nothing, and so answers in full.

**Not chosen.** Failing the record was tried. It stopped a job without dead letters that read two sources side by side in a backlog, and it takes the record out of later answers.

**Still open** for a key that was removed as idle, also while its record waited in a `reorder`. To tell it from a new key takes something for each key that was ever removed, and that is not bounded.
The stage could keep only the newest time that it has removed, and withhold from every new key whose range reaches back to that. But the history of a new customer would then get `None` throughout, though nothing was lost.

[The argument for deletions](known-110-deleted-key-returns.md) holds here too: with bounded state, some key that was removed looks like one that never came.

**Cost.** A sparse key keeps up to 16 more buckets. Code that compares a count fails on the `None`. What earlier releases dropped, and a key that was removed as idle, leave no trace.

**Test.** `answers_to_late_and_future_records_are_those_of_a_plain_query`, in `crates/tarn/tests/jobs/features.rs`.
