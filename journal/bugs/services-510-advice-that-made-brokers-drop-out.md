# services-510: the three values that the status advises for the brokers make sound brokers drop out

**Found by** a check of what Tarn assumes of other systems, at f3504233.

**Promise.** The warning: "broker.session.timeout.ms=9000 (advised: 1500) ...; lower those as in docs/kafka.md".

**Trigger.** A test reads the warning, and starts three brokers with just those three values.

**Expected** three live brokers. **Got** fewer in 14 to 42 of 100 looks, with no fault.

**Repeats** 3 of 3. The control also sets `broker.heartbeat.interval.ms=250`, and had none.

**Cause.** Kafka's heartbeat comes every 2 s by default, and [must be at most half the session](https://github.com/apache/kafka/pull/20046). Kafka only logs that. The manual lists the heartbeat, but the warning does not (kafka/failover.rs:8), and it ends once the three are set.

**Fix.** The warning names the heartbeat for as long as it would not fit twice in the session.

**Test.** `the_heartbeat_is_named_for_as_long_as_it_would_not_fit_twice_in_the_session`.
