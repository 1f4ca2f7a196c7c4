# user-516: in a backlog, one fast clock spoiled a busy key's features

**Found by** a test of a fraud team's pipelines on real processes, at f3504233.

**Showed.** One payment in fifty was dated five minutes ahead, and all were read ten minutes later. 1,288 of the 1,960 others had counts that were off by over a tenth.

**Cause.** A key's history judged the future by the job's clock. In the backlog those dates were in its past, so eight of them aged the history, and the present was merged into wide buckets.

**Fix.** In a merge, a history ages by its record's moment, which the lane has already held against its neighbours. Nothing new is stored.

**Test.** [`fast_clock.rs`](../../crates/tarn-backfill/tests/one_answer/fast_clock.rs).

**Cost.** Features look up each record's moment.
