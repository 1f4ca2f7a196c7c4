# known-129: a start at a past time failed on a quiet partition

**Found by** the test of admitted limits at dd40b911.

**Showed.** The start was an hour ago, and retention had deleted a message of eight days ago.

**Cause.** [Nothing tells](kafka-30-starting-time-gone.md) what a partition's deleted messages were.

**Fix.** A partition with no message left is taken for a quiet one, if the time is within `retention.ms` and the topic has no limit on its size. The worker logs that.

**Cost.** A partition that its owner has emptied by hand passes too. One that has only later messages still fails the job.

**Why that stays.** Take two partitions that begin at offset 1 with a message later than the start. In one, the deleted message was earlier than the start. In the other it was later, and was deleted by hand or under a shorter retention. Kafka answers every request alike for both, so to pass the first is to lose a message of the second in silence.

**Test.** `test_a_recent_start_takes_...` in `python/tests/test_kafka_changes.py`.
