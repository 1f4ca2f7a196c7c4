# core-602: a takeover skips the watermark's delay for the task's own idle partition

**Found by** a test of event time under faults, with real processes, at 446ea3de.

**Showed.** One source task read a busy partition and an idle one. The workers lost the idle partition's broker for three seconds, and ten punctual records were written to it. The source's worker was killed 0.35 s into that cut.
Up to five of those records were late, though Kafka had acknowledged each at once, and there was no rollback. None was late without the kill, or when the new primary could reach the broker.
[The manual](../../docs/time-and-tables.md#idle-partitions) says that "no watermark passes a record that was written to an idle partition in time".

**Cause.** A task's stages pass over a partition for as long as its lease of idleness lasts, and only `WatermarkDelay` keeps that watermark from being reported too soon. A replay has no such delay, and `go_live` started a new one at the watermark that the replay has reached (`tarn-worker/src/task/mod.rs`).
[record-301](record-301-a-held-source-stayed-idle.md) allowed for that by taking idleness back after a takeover. But that cleared only the flag `is_idle` (`Promises::wake`). It did not lower the time of a task that has a busy partition too, so the replay's watermark was reported at once.
Usually the new primary's first fetch won the race against that report.

By reading the code, a handover had a second hole. It did not count as a takeover, so it did not set `taken_over_at`, and other tasks' idle partitions kept their leases beside the new primary's undelayed watermark. That was not run.

**Fix.** No task reports a watermark of its replay. When it goes live it reports where it stands, and a source in a job with `idle_after` stands nowhere until its first step, which waits for every partition again. A handover sets `taken_over_at` too.

Starting the whole delay afresh would have been simpler, and would have made `taken_over_at` needless. But windows would then have waited 1.8 s on top of each takeover, and so missed the two seconds.

**Cost.** A watermark that the old primary had not reported comes at the end of the replay, and not during it. After a handover, windows may wait up to a second longer, as after a takeover.

**Tests.** `what_a_replay_has_reached_is_reported_only_as_far_as_the_live_task_vouches_for_it` and `a_replay_does_not_pass_a_partition_that_has_not_been_asked_since`. The simulator runs the new rule, but its sources have no partitions. These steps showed the bug in about two rounds of three.

1. Start six brokers. Give the input a partition on brokers 1 to 3, and one that broker 6 leads. Put the outputs on brokers 1 to 3.
2. Run a job of parallelism 1 on three workers, with `idle_after=1`, a lag of 0.1 s, windows of 0.1 s and a sink for late records. Write the present time to the first partition every 10 ms.
3. Once windows close, drop all packets between the workers and broker 6. Write ten such records to the second partition, 35 ms apart.
4. Kill the source's worker, and end the cut three seconds later.
