# clients-514: a stall of Kafka kept a stale table from being loaded again

**Found by** a test with a real broker that compacts within seconds.

**Showed.** A stopped job that was started while its broker was paused failed at every start.

**Cause.** The check had five seconds, and a timeout counted as "nothing is stale".

**Fix.** The check waits for its stores, which the job needs anyway.

**Test.** `test_a_stopped_job_waits_for_kafka_…` in `python/tests/test_tombstones.py`.

**Cost.** Such a coordinator takes no lead while Kafka is away.
