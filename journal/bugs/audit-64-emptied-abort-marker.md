# audit-64: an abort marker that compaction had emptied kept a sink from opening

**Fixed.** A job that had lost nothing failed or waited. No output was wrong.

**Showed.** In the experiments for [audit-61](audit-61-wait-for-a-lost-abort-marker.md). A transaction is aborted and in doubt, and one of its partitions got none of its messages.
If the sink opens only after `delete.retention.ms`, a day by default, compaction may have taken the record out of that partition's marker.

**Cause.** The inquest passed over the empty batch. It then met a gap, and failed the job for deleted messages. By reading, if it met the partition's end instead, it waited for ever, and audit-61's fix would have failed the job.

**Fix.** The empty batch keeps its producer and epoch. A later epoch, with no message of the transaction and no gap before it, shows that the partition got none, just as the whole marker does.
A gap before the marker still stops the job, since it may have held those messages.

**Test.** `losses::an_abort_marker_that_compaction_has_emptied_still_shows_that_a_partition_got_no_messages`, in `tarn-connectors/tests/kafka`.

**Cost.** None.

**Checked.** An independent review tore a transaction and had compaction empty its only *commit* marker. The messages had gone before the marker, and their gap stopped the job, as it should.
Where the messages stayed, so did the commit, and the sink found the transaction torn. Each ran once. By reading, the fix helps only while Kafka keeps the empty batch; once that has gone too, the gap stops the job.
