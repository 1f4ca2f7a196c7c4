# brokers-2: a second start took an output that had been created again

**Found by** the test of Kafka with real brokers, at dd40b911.

**Showed.** The output was emptied during a stop, and the job went on in it. A later start with another `--dir` repeated all output, and failed the rightful job.

**Cause.** Sinks write by name, but the pin kept the deleted topic's id. So the new topic seemed to be nobody's.

**Fix.** A claim or a writer that meets another id pins it, on condition that the pin which it replaces still stands, and then looks for rivals (`kafka/recreated.rs`). A source of the same topic keeps the first id, so its offsets are still refused.

**Turned down.** Pinning only in the claim. An idle job's output can be created again without a rollback.

**Cost.** Two fields in a pin. A transaction writes by name, so one may reach the new topic just before it is pinned.

**Test.** `only_the_latest_run_can_write_...` in `tarn-connectors/tests/kafka/rivals.rs`, which is seeded.
