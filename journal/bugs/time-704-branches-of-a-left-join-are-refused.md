# time-704: a job with features on one branch of a left join is refused

f3504233 did not have it.

**Found by** a comparison of ordinary programs between f3504233 and 28064712, on real processes.

**Showed.** A left join's large payments got features and its small ones did not, and both went to one stream. The job was refused: its branches "cannot keep their order", "since they pass through different tasks".
f3504233 runs it, so such a job cannot be upgraded as it is. With an inner join it still runs. The job has no `key_by` after the join, so the refusal is hard to understand.

**Cause.** Pairs and unmatched records take different lanes, so `merge_backlogs` in `tarn/src/backlog/mod.rs` [puts the features in tasks of their own](../one-answer.md#the-choices).
`note_writer` in `plan/branches.rs` then finds two sinks of one output in different tasks. Unlike a union, it does not move the branch that has stayed behind.

**Fix.** A sink's branch follows another sink's into tasks that only the plan has added, whichever of the two the job describes first. To move the whole stream before it forks is not possible, since the features may be described last.

**Cost.** The branch without features takes one more hop, and its unmatched records wait about 0.1 s there.

**Tests.** `the_branches_of_a_left_join_write_one_stream_in_order_though_only_one_has_features` in [`cases.rs`](../../crates/tarn-backfill/tests/one_answer/cases.rs), and one in [`test_moments.py`](../../python/tests/test_moments.py).
