# ci-801: three tests with brokers failed by chance

**Found by** a whole run at ab14c33d, which kept only the tests' names. Each was then run again and again on three cores, beside other tests with brokers.

| test | failures | where |
| --- | --- | --- |
| `with_short_expiries_a_zombie_is_kept_out_by_its_lease_and_its_batches_by_their_timestamps` | 0 of 12 with four tests at once, and 2 of 30 with eight or nine | After the thaw, the writer said that it had "been open for too long" |
| `test_sources_start_where_they_are_told_and_outlive_the_jobs_own_tokens` | 3 of 5 with four at once, and 0 of 2 with fewer | The job's first start took over 25 s |
| `test_a_source_whose_place_was_given_up_misses_the_start_of_an_added_partition` | 0 of 6 with four at once | Not known |

**Cause of the first.** It was the test's. The lease there is under a second, so on crowded cores the writer may give up by itself, which is right. The test allowed for that only while the broker was frozen.

**Cause of the second.** A new broker, with TLS and logins that last two seconds, needs 14 s to start that job even on cores that are less crowded. Python's tests had one core each, and their shards were up to 95% busy.
The third failed in the same shard, and starts a broker and five of Kafka's tools. So the same cause is likely, but that is not shown.

**Fix.** The first test sets its case up again after any such refusal. Every test of Python, of the command and of Kafka now has two cores. No limit or wait has changed.

**Cost.** A whole run takes some minutes longer.
