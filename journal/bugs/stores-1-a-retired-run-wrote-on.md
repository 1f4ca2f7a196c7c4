# stores-1: a retired run wrote stale output after its successor's

**Found by** the test of a loaded cluster's stores, at dd40b911.

**Showed.** A job was cut off from Kafka, and started elsewhere from a savepoint. When the cut healed, up to 50 records of the old run followed the new run's.

**Cause.** Retiring deleted the old run's claim, which a sink reads only as it opens. Nothing fenced the sinks that were open, and their wires were deleted.

**Fix.** A run's first claim fences every run that has had one of its outputs (`kafka/retirement.rs`). It asks Kafka for that run's transactional ids, bumps each epoch, writes the markers and trips the wires. The claim goes first, so a fenced sink cannot open again. This covers a move, a claims topic that was deleted by hand, and outputs that were created again. In PostgreSQL, retiring already deleted the rows that a commit must update.

**Turned down.** Fencing the savepoint's sinks, in the import. The old run may have been rescaled since, and a fresh start has no savepoint.

**Cost.** One open for each former sink, once. Tripped wires stay until a later fresh start. A run whose bookmarks have been deleted by hand cannot be fenced.

**Test.** `a_late_batch_of_a_run_that_has_lost_its_claim_...` in `tarn-connectors/tests/kafka/late.rs` holds a batch in a proxy until the next run has claimed. Also `only_the_latest_run_can_write_...` in `tarn-connectors/tests/kafka/rivals.rs`, which is seeded.

**The reproducer** needs an adapted copy of its Rust job, whose `Service` says `only_reads`, which no longer has a default.
