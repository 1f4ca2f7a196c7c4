# brokers-5: a compacted input that was reassigned was taken for cut back

**Found by** the test of Kafka with real brokers, at dd40b911.

**Showed.** The job failed with "Kafka has lost its messages", and Kafka had lost none.

**Cause.** A new replica learns epochs from the batches that it copies, so it denied the one that the job had read last.

**Fix.** If the end that it gives is not below the position, and no batch is left just before that, the reader goes on without the epoch.

**Cost.** None.

**Test.** `a_reader_goes_on_in_a_new_replica_...` in `tarn-connectors/tests/kafka/replicas.rs`.
