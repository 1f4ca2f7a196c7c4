# kafka-32: a replaced worker's late batch was accepted by an output that had been created again

**Ended** on every release by [tripwires](../tripwires.md). Output names its topic by name again, since a wire has no id. The rest of this page is how things stood before.

**Showed.** A proxy held back a writer's batch. Its successor wrote that frame and stopped, and the output was deleted and created again. The batch then arrived, and a reader of the new topic got it.

**Cause.** A write named its topic, and a new topic knows of no fence. The writer compared the topic's id only before it sent the batch.

**Fix.** The default sink writes with version 13 of the request, which has the topic's id, wherever the broker speaks that. The broker then refuses the batch, however late it is.

Not fixed: Kafka before 4.1 takes a topic only by its name. There the batch is accepted if it arrives within `connections.max.idle.ms`, for the reasons of [kafka-4](kafka-4-forgotten-fence.md).

**Test.** `late::a_late_batch_is_refused_once_its_partition_is_moved_or_emptied_or_created_again`, which failed without the fix.
The rest is `late::known_issues::a_late_batch_is_refused_by_a_topic_that_was_created_again_before_kafka_4_1`, which is expected to fail.

**Cost.** Nothing that Tarn stores, or sends between its own processes, changes. By reading: a running job that writes to an output which was created again in the last half minute, and has not yet heard of that,
now fails at that write. It used to fail at its first write after it had heard, unless the partition had by then been quiet for a minute.

**Checked.** A review found no fault. That test passed on 4.1.0 and 4.3.0, and on 3.8.1 and 4.0.0 failed only at the topic that was created again. Four tests of the default sink passed on all four.
Both tests in which brokers fail under load, one for each sink, passed on a cluster of 4.0.0 whose brokers came back as 4.1.0. On 4.0.0, a topic that was created again refused a late transactional batch for its epoch.
By reading: transactions and the ledger give no ids, and so use the versions that they did. A broker that has not yet heard of an id is asked again, as it was for a name.
The same code writes bookmarks, so those name their topic by id too. `tarn recover` was not run.
