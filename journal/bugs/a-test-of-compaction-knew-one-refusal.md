# A test of compacted input knew only one of two refusals

**Found** when `input_that_kafka_has_compacted_since_it_was_read_stops_a_rollback_until_it_is_given_up` waited in vain for its job to fail, once in the whole suite at 12dd8b33 and in 2 of 12 runs on crowded cores.

**Cause.** The job does fail, in other words. If the ten visits arrive in two batches, a step can read only visits that are later compacted away. Its replay then says that the topic "has other messages than the job has read". A job's log showed that in one more crowded run, and so did sending the first visit two seconds early.

**Fix.** The test takes either refusal, and goes on to the same checks of the output and of `tarn recover`. It passed with the visits sent together, and apart. The product is unchanged, so that refusal still does not name compaction.

**A wrong guess.** That a source which had just taken over had logged its messages. Three runs with such a takeover failed the job as usual.
