# core-602: a takeover skips the watermark's delay for the task's own idle partition

**This bug is open.**

**Found by** a test of event time under faults, with real processes, at 446ea3de.

**Showed.** One source task read a busy partition and an idle one. The workers lost the idle partition's broker for three seconds, and ten punctual records were written to it. The source's worker was killed 0.35 s into that cut.
Up to five of those records were late, though Kafka had acknowledged each at once, and there was no rollback. None was late without the kill, with a lag of 2 s, or when the new primary could reach the broker.
[The manual](../../docs/time-and-tables.md#idle-partitions) says that "no watermark passes a record that was written to an idle partition in time".

**Cause.** A task's stages pass over a partition for as long as its lease of idleness lasts, and only `WatermarkDelay` keeps that watermark from being reported too soon. A replay has no such delay, and `go_live` starts a new one at the watermark that the replay has reached (`tarn-worker/src/task/mod.rs`).
[record-301](record-301-a-held-source-stayed-idle.md) allowed for that by taking idleness back after a takeover. But that clears only the flag `is_idle` (`Promises::wake`). It does not lower the time of a task that has a busy partition too, so the replay's watermark is reported at once.
Usually the new primary's first fetch wins the race against that report.

By reading the code, a handover has a second hole. It does not count as a takeover, so it does not set `taken_over_at`, and other tasks' idle partitions keep their leases beside the new primary's undelayed watermark. That was not run.

**The likely fix.** In a job with `idle_after`, have a new primary report no more than its idle partitions' own watermarks until each has been asked again. Set `taken_over_at` whenever a source gets a new primary.

**Test.** There is none yet, since the kill must come within the half second that is left of a lease. These steps show it in about half of the rounds.

1. Start six brokers. Give the input a partition on brokers 1 to 3, and one that broker 6 leads. Put the outputs on brokers 1 to 3.
2. Run a job of parallelism 1 on three workers, with `idle_after=1`, a lag of 0.1 s, windows of 0.1 s and a sink for late records. Write the present time to the first partition every 10 ms.
3. Once windows close, drop all packets between the workers and broker 6. Write ten such records to the second partition, 35 ms apart.
4. Kill the source's worker, and end the cut three seconds later.
