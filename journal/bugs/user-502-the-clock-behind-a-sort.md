# user-502: in a backfill, the clock behind a sort was up to an hour late

**Found by** a test of a fraud team's pipelines on real processes, at f3504233.

**Showed.** A time to live of five minutes behind `join_as_of` flagged 4,800 of 7,200 payments as repeats, though each card paid every 20 minutes.

**Cause.** A task moved its clock to the end of the round, and only then its watermark. So an hour's records left the sort under one reading of the clock.

**Fix.** [One queue](../backfill-moments.md) has a task's inputs and both kinds of timer. A record leaves when the clock shows its time plus the lag.

**Test.** `in_a_backfill` in [the oracle](../../crates/tarn-backfill/tests/one_answer/backfills.rs), which compares each record's clock.

**Cost.** A backfill takes a step for each instant that it releases. [The decision](../backfill-moments.md#what-it-costs) has the figures.
