# writes-702: a write's timeout runs while it may make no attempt

**Found by** a test of writes on a real cluster, at 14d68c8a. It came with the lease, and was in no release.

**Showed.** A job with default settings had 50 writes under way, and a steady input, when its only broker was frozen for 12 s. A second later the bank answered each write with 503, and would have answered any retry at once.
No retry came, and all 50 receipts showed a timeout. f3504233 made 50 retries in the same test, and showed 50 answers. Pausing the coordinators has the same effect.
So an outage of Tarn's own turns one passing error into a final timeout, where the service may have acted, or may never have had the request.

**Cause.** `serve` in `operators/caller.rs` keeps a first attempt out of its seat until there is a lease, so that it does not time out unsent.
A retry waits for the lease inside `attempt_until_answered`, while the deadline that `calls.start` has set goes on running. No worker has a lease while the frontier stands still.

**Fix.** The time that a retry waits for the lease is added to its call's deadline. A whole new timeout was turned down, since a call would then never end while the service is down and the lease comes and goes.

**Test.** `test_a_write_does_not_time_out_while_its_retry_waits_for_the_lease`. It has to let the lease and the timeout pass, so it takes about ten seconds.
