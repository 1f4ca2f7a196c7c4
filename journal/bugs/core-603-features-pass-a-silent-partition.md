# core-603: features do not wait for a partition that falls silent after it has caught up

**This bug is mended for a silent store, and open for a source whose worker is dead.**

**Found by** a test of features under faults, with real processes, at 446ea3de.

**Showed.** Each key's live records came through two partitions, and no key had over 32, so every answer should have been exact. Each of these faults lasted six seconds.

| fault | answers that lacked a record which Kafka had acknowledged over 2 s before |
| --- | --- |
| None | 0 of 691 |
| The workers lose one broker of six, which leads one partition | 105 of 634 |
| One source's worker is killed while etcd is paused | 128 of 716 |
| That worker is killed together with the coordinators | 128 of 841 |

The oldest missing records were six seconds old. A kill alone, a rollback and a restart spoiled no answer. A worker that was cut off from Kafka or lost packets left gaps of up to 0.9 s.
[The manual](../../docs/features.md#backlogs) says that a partition is behind "when its oldest unread message has waited for a second", that the others then wait "also while its broker does not answer", and that failures "add no error".

**Cause.** A merge begins only when a source says that it is behind, and it knows that only from a message that it has fetched (`has_waited` in `tarn-worker/src/source/backlog.rs`). The store's last answer, that there is nothing more, stands however old it is.
A source whose worker is dead says nothing at all, and its last report stands. So the other partitions' records go on as live ones for the whole outage. A silent partition is waited for only if it has never answered, or was already behind.

**Fix.** A store's last answer has the same lease as [idleness](record-301-a-held-source-stayed-idle.md), of 1.5 s. A partition whose lease has ended counts as behind, so the others wait for it.

**Cost.** While one partition's broker does not answer, a job with such features gives no answers at all, where it gave wrong ones. Its sources pause, so their other branches wait too. Nothing shows which keys the silent partition has records for, so no other answer is right.

**What is left.** Answers in the first 1.5 s of a silence can still lack records. To mend that, every live answer would have to wait for a new answer from each partition's store, which is what a sort does.
A source whose worker is dead says nothing, and no tick comes while the coordinators cannot replace it. The other sources would have to count a silence of the ticks as a backlog. That would stop such a job whenever its coordinators are away, so it was not built.

**Test.** `test_features_wait_for_a_partition_that_falls_silent_after_it_has_caught_up` in [`test_old_answers.py`](../../python/tests/test_old_answers.py). The dead worker has none.
