# core-601: a frozen follower makes an idle partition's records late

**Found by** a test of event time under faults, with real processes, at 446ea3de.

**Showed.** A source had `idle_after=10` and a lag of 0.1 s. One broker of six, which only followed an idle partition, was frozen for five seconds, and that partition then got ten punctual records.
The first one or two were late, and were missing from their windows. No worker failed. It happened in three rounds of ten, in none of twelve with `idle_after=1`, and in none of six with a lag of 2 s.
[The manual](../../docs/time-and-tables.md#idle-partitions) says that "no watermark passes a record that was written to an idle partition in time".

**Cause.** The leader has the records, but says that it has nothing until its follower has copied them. Since [brokers-7](brokers-7-a-dead-follower-made-a-partition-idle.md), a reader asks for the log's end before it believes that.
But it asked only every quarter of `idle_after`, or every two seconds (`tarn-worker/src/source/readers.rs`). An answer between those checks also counted as quiet (`Verdict::Quiet { is_confirmed: false }` in `tarn-connectors/src/kafka/reader.rs`), and renewed the lease of 1.5 s.
So the partition could stay idle for about three seconds after a record was written, and [the watermark's delay](record-301-a-held-source-stayed-idle.md) is only 1.8 s. By that arithmetic, a lag of over about 1.5 s hides the bug, and an `idle_after` of up to 2 s has a check for every answer.

**Fix.** The log's end is asked for before every answer of "nothing more". Only the count of replicas is still checked now and then, since a partition with too few takes no record.

**Cost.** In a job with `idle_after`, a worker asks each broker for its quiet partitions' ends up to twice a second, where it was every two seconds.

**Test.** `a_message_that_waits_for_a_follower_is_seen_however_lately_the_replicas_were_counted`, on real brokers. These steps showed it in a whole job, within a few rounds.

1. Start six brokers. Give the input a partition on brokers 1 to 3, and one on brokers 4 to 6. Put the outputs on brokers 1 to 3.
2. Run a job of parallelism 2 with `idle_after=10`, a lag of 0.1 s, windows of 0.1 s and a sink for late records. Write the present time to the first partition every 10 ms.
3. Once windows close, send broker 6 SIGSTOP. Write ten such records to the second partition, 50 ms apart. Send SIGCONT after five seconds.
4. Repeat the last step at other moments, until a record is late.
