# serving-2: a backfilled endpoint counted the requests in its topic again

**Found by** the test of features and serving at dd40b911.

**Showed.** A card with 30 backfilled requests had a count of 60, all as of now, and was declined.

**Cause.** Only streams of events had a boundary.

**Fix.** An endpoint has one too. It goes by ids, since a row's time is seldom its message's, and one row stands for all its retries. A request that was sent after the backfill began is never skipped, since its caller may wait.

**Cost.** On Kafka, an endpoint that was backfilled without `--time` now needs `--start-at`, as a stream does.

**Test.** `test_an_endpoint_skips_the_requests_that_its_backfill_has_counted`, and `a_request_is_skipped_with_its_retries_unless_a_caller_waits_for_it`.
