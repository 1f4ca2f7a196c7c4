# services-509: a job never makes its first start if its output still lists a broker that has been unregistered

**Found by** a check of what Tarn assumes of other systems, at f3504233.

**Promise.** docs/guarantees.md: "Output resumes by itself". Tarn falls back when Kafka refuses a placement. Any producer can write this topic with `acks=all`.

**Trigger.** One broker of five is gone, and has been unregistered. One partition of the output still has it among three replicas. All other settings are the defaults.

**Expected** output. **Got** "Kafka could not create topic ...-bookmarks (The manual partition assignment includes broker 5, but no such broker is registered.)", again and again.

**Repeats** 2 of 2. The control leaves the dead broker registered.

**Cause.** The bookmarks copy the output's replicas, live or not (tarn-connectors/src/kafka/beside.rs:23). Kafka answers `INVALID_REPLICA_ASSIGNMENT`, which `is_against_policy` does not know (client/topics.rs:221), so there is no fallback.

**Fix.** That code counts as a refusal of the placement, so Kafka places the bookmarks itself.

**Left,** by reading. A dead broker that is still registered, or one that a reassignment is emptying, gets bookmarks as well.

**Test.** `bookmarks_are_created_though_…` in `crates/tarn-connectors/tests/kafka/topics.rs`.

**Cost.** Such a job's bookmarks are not beside its output.
