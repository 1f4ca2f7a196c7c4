# brokers-6: an output that was created again kept its old number of partitions

**Found by** the test of Kafka with real brokers, at dd40b911.

**Showed.** After two partitions had become six, 39 of 60 keys were not where Java puts them, even after an upgrade. With fewer partitions, the sinks stalled (clients-110).

**Cause.** The stale pin of [brokers-2](brokers-2-a-second-run-took-a-recreated-output.md).

**Fix.** The new pin has the new topic's partitions, whether more or fewer. A writer that has another number is opened again.

**Cost.** None.

**Test.** `only_the_latest_run_can_write_...` in `tarn-connectors/tests/kafka/rivals.rs`, which is seeded.
