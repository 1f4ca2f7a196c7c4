# user-512: features forgot a key whose records waited in a left join

**Found by** a test that used Tarn as a fraud team would, with real processes, at f3504233.

**Showed.** After a quiet spell, five payments had the counts 1, 2, `None`, `None` and `None`.

**Cause.** Features keep a key for longer behind a stage that waits for the watermark. They knew such stages by the names of their state, and that list lacked the left join. Four other lists said which stages hold records, and each differed.

**Fix.** A stage notes at its output why records may have waited in it (`plan/waits.rs`), and features, the merge, backfills and endpoints all ask there.

**Test.** `features_remember_a_key_whose_records_wait_in_a_left_join` in [`cases.rs`](../../crates/tarn-backfill/tests/one_answer/cases.rs).

**Cost.** Behind a sort, features now also keep a key until the watermark has passed its range. An endpoint whose requests pass a sort or a window remembers their ids for as long as behind a lookup.
