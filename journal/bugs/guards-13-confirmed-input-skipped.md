# guards-13: a source that starts at `latest` skips input that `tarn run` has confirmed

**Found** by the test of the embedded log at dd40b911.

**Showed.** A hundred messages were confirmed as soon as the launcher answered, and none had output.

**Cause.** The launcher took messages before any worker had looked up the log's end.

**Fix.** An append waits until the stream's sources show their partitions, unless they start at `earliest` (`run/intake.rs`). That holds for each new version too.
Noting the ends at the launcher was rejected: the note would have to outlast a kill, and yet not count for a source that is added again.

**Cost and limits.** After five seconds the answer is 503, which `tarn send` retries. If the job has not run since the launcher started, such a stream takes no input.

**Tests.** `a_source_that_starts_at_the_latest_skips_nothing_that_its_launcher_has_confirmed`.
