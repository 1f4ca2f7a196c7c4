# time-705: on the way to features, a left join's pair passes its key's earlier result

**This bug is open.** f3504233 did not have it.

**Found by** a test of a key's order in a live job with no faults, on real processes, at 28064712.

**Showed.** A left join of one key wrote to one stream directly, and to another through features, with no `key_by` between. In the second, 32 of 73 results came after a later one. Each time a pair had passed an unmatched record.
The two streams were equal with a `process` in place of the features, and with f3504233. So an upsert or a stage with state behind the features can take a key's older result last.
[The guarantees](../../docs/guarantees.md) say that each key keeps its order, also where branches meet again. A union of such features with another branch of the join had the changed order too.

**Cause.** `ways_to` in `tarn/src/backlog/ways.rs` gives a left join two lanes, and the plan puts the features in tasks of their own. An unmatched record waits there for its sender's watermark, and a live pair waits for nothing.
Any other stage with state has one lane, [so that an older result is not passed](../one-answer.md#the-choices).

**The likely fix.** Outside a backlog, have a pair wait while the same sender's other lane has its key, as a live record does beside history.

**Test.** None yet, since a `TestRun` lets no pair come while an unmatched record is held. These steps showed it at once.

1. Key two timed streams by one key, with a lag of a second, and join them with `left_interval_join` and an interval of zero.
2. Write the results to one stream, and through `features` to another.
3. Forty times, 0.1 s apart, send two payments of the present time and a match for the first. Compare the two outputs.
