# user-506: a longer file of another stream made a backfill forget its features

**Found by** a test of a fraud team's pipelines on real processes, at f3504233.

**Showed.** The payments' export was four days old, and the chargebacks went on until that day. All 150 live payments then got `None`.

**Cause.** Once a stream's file had ended, its read mark followed the clock, which the other stream moved on. So its keys looked idle.

**Fix.** With `--save`, the read mark stops at [the stream's own end](user-515-a-stray-date-in-a-backfill.md), as the watermark does.

**Test.** [`test_backfill_ends.py`](../../python/tests/test_backfill_ends.py).

**Cost.** The savepoint keeps those keys.
