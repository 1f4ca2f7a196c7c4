# A shorter range that an upgrade added lacked its history

**Found by** the test of endpoints and features at dd40b911.

**Showed.** A card paid every ten minutes under a range of 30 days. An upgrade added one day, whose count was 10 and not 145.

**Cause.** Even the newest bucket could span a tenth of the shortest range.

**Fix.** A bucket's width goes by its age alone, down to an age of a second, or of 20 s in a stage with sketches. With one or five there, state grew by over half when traffic rose fourfold. Buckets that an earlier release merged stay so.

**Cost.** More buckets on busy keys: by the formula, up to some 230 for 30 days, against 170 with a shortest range of a minute.

**Test.** `a_shorter_range_that_an_upgrade_adds_has_its_history`, in `crates/tarn/tests/jobs/features.rs`.
