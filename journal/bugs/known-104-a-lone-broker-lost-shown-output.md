# known-104: a lone broker could lose output that readers had seen

**Found by** reading the manual at dd40b911.

**Showed.** A lone broker was killed, and each log cut back to its recovery point, as by a power cut. Three messages that a reader had seen were gone, and the job failed for the loss of its ledger.

**Cause.** Topics that Tarn created had the brokers' default, under which Kafka acknowledges before it syncs.

**Fix.** Those with a single replica get `flush.messages=1`.

**Turned down.** The same for replicated topics. It [more than doubled the median wait](../separate-machines.md), so a power cut of all replicas stays a stated assumption.

**Cost.** A sync for each append on a lone broker. Inputs and existing topics are their owner's to set.

**Test.** `a_topic_with_one_replica_syncs_before_it_acknowledges` in `tarn-connectors/tests/kafka/topics.rs`. No real power cut was tried.
