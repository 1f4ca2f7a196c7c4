# core-604: the backlog of a pause seems new

**Found by** a test of features and of the lag under faults, with real processes, at 446ea3de.

**Showed.** All workers were paused for six or eight seconds, as when a machine is suspended, while live records came. There was no takeover and no rollback.
Afterwards the status had a lag of 0.1 s while the oldest input without output was over 6 s old, in three pauses of three with one partition, and in one of three with two. [The manual](../../docs/monitoring.md#how-late-the-job-is) says that ages "count from when a message reached the input".
In four pauses of five, the backlog of two partitions was not merged by time either. About 100 of 710 answers then lacked an earlier record, which was up to 3.4 s older. Three more pauses, with a slow stage before the features, spoiled none. When the workers were killed instead, the lag and the features were right.

**Cause.** The store answers a paused worker's last fetch at once, and says that it has nothing more. The worker finds that answer when it wakes, and `EndWatch::on_answer` notes that the partition was at its end *now* (`tarn-worker/src/source/age.rs`).
No later message can then be older than that moment, whatever its timestamp says. The lag and the latencies use that age, and so does `has_waited`, which starts a merge. The test shows this for the age. That it is also the features' cause is from reading the code.

**Fix.** It takes the earlier of now and the question's time plus `ANSWER_TIME_MAX`. [Idleness](record-301-a-held-source-stayed-idle.md) had the same mistake, and now goes by the question.

**Test.** `test_a_message_that_came_during_a_pause_has_its_age` in [`test_old_answers.py`](../../python/tests/test_old_answers.py), and one in `age.rs`.
