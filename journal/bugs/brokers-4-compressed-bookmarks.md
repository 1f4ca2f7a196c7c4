# brokers-4: a sink could not read bookmarks that the broker had compressed

**Found by** the test of Kafka with real brokers, at dd40b911.

**Showed.** On a cluster that insists on lz4, a job failed at its first restart.

**Cause.** The search for the last bookmark did not unpack batches.

**Fix.** It does.

**Cost.** A copy of each bookmark that is searched.

**Test.** `a_sink_reads_bookmarks_that_the_broker_has_compressed` in `tarn-connectors/tests/kafka/losses.rs`.
