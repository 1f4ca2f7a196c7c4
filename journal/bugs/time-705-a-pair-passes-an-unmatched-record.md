# time-705: on the way to features, a left join's pair passes its key's earlier result

f3504233 did not have it.

**Found by** a test of a key's order in a live job with no faults, on real processes, at 28064712.

**Showed.** A left join of one key wrote to one stream directly, and to another through features, with no `key_by` between. In the second, 32 of 73 results came after a later one. Each time a pair had passed an unmatched record.
The two streams were equal with a `process` in place of the features, and with f3504233. So an upsert or a stage with state behind the features can take a key's older result last.
[The guarantees](../../docs/guarantees.md) say that each key keeps its order, also where branches meet again. A union of such features with another branch of the join had the changed order too.

**Cause.** `ways_to` in `tarn/src/backlog/ways.rs` gives a left join two lanes, and the plan puts the features in tasks of their own. An unmatched record waits there for its sender's watermark, and a live pair waits for nothing.
Any other stage with state has one lane, [so that an older result is not passed](../one-answer.md#the-choices).

**Fix.** A live record joins any lane of the same sender in which its key waits. In a backlog a key's results still come in the order of their moments, which is the order that they would have had live.

**Cost.** Such a pair waits for its key's unmatched record, for about 0.1 s. No other record waits longer.

**Test.** `a_left_joins_pair_does_not_pass_its_keys_unmatched_record_on_the_way_to_features` in [`cases.rs`](../../crates/tarn-backfill/tests/one_answer/cases.rs).
