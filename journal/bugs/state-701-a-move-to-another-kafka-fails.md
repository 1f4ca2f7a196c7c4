# state-701: a move to another Kafka is accepted, and then fails, if the job keeps its control store

**Found by** a test of savepoints with real processes and two Kafka clusters, at 28064712.

**Showed.** A job was stopped into a savepoint, and started in the same folder with another `--kafka`, `--from` and `--start-at earliest`, as [the guide](../../docs/savepoints.md#starting-from-one) says. It gave up its state, and then failed because its pins topic "has no record of the job".
`tarn recover`, which the error advises, was refused since the claims topic is missing. With a new `--dir` as well, the move works. The guide does not ask for that, and promises that everything is checked before the job is changed. The savepoint is unharmed.

**Cause.** For a job that has started, `vet` in `tarn-runtime/src/admission/import/outputs.rs` gives `Takeover::GoingBack` without looking for the job's claims on those brokers. The import keeps the run's instance, which the new cluster has never seen.

**Fix.** The import is refused if the brokers lack the run's claims topic, and says that a move needs a new control store. So does the guide.
If such a move were to work, `origin_of` in `running.rs` would have to change too. By the code it takes a topic without a pin for the one that was read, so new messages would get the idempotency keys of old ones.

**Test.** `test_a_move_to_another_kafka_with_the_same_control_store_is_refused` in `python/tests/test_going_back_on_kafka.py`.
