# user-501 and user-504: features behind a sort or a window were wrong after a stop

**Found by** a test that used Tarn as a fraud team would, with real processes, at f3504233.

**Showed.** Behind `join_as_of` with `idle_after`, 18,200 to 20,300 of 30,000 counts were off by over a tenth. Behind a window, 14,722 of 38,023 sums were. Neither had a fault.

**Cause.** What the watermark released had a moment only during a merge, and only if a sort released it. The merge also ended before the delayed watermark of its backlog came. Each task's records then went on as one burst.

**Fix.** Every released record has a moment, and waits in the next task until all its sender's tasks have had that watermark. A source leaves a merge only once its delayed watermark is out. [One answer in every mode](../one-answer.md) has the design.

**Test.** [`one_answer`](../../crates/tarn-backfill/tests/one_answer/main.rs), live and in a catch-up, and `a_source_leaves_a_merge_only_once_the_watermark_of_its_backlog_is_out`.

**Cost.** Released records take one more trip of the watermark for each `key_by` before their features. In a job with `idle_after`, a merge lasts 1.8 s longer, and records that meet released ones wait for that.
