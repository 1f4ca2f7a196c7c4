# user-509: at the end of a backfill, features behind a left join were wrong

**Found by** a test of a fraud team's pipelines on real processes, at f3504233.

**Showed.** 5,699 of 20,000 counts were off by over a tenth, all within the join's interval of the files' end.

**Cause.** The last round took the watermark to the end of time in one step, for fear of a timer that always sets another. Each task's waiting records left as one burst.

**Fix.** The last round goes from timer to timer like any other. A timer may set no other if it is due after the last row, which no longer depends on the watermark.

**Test.** `in_a_backfill` in [the oracle](../../crates/tarn-backfill/tests/one_answer/backfills.rs).

**Cost.** A backfill takes a step for each instant that it releases. [The decision](../backfill-moments.md#what-it-costs) has the figures.
