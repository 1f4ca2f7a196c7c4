# time-703: a slow call on another branch stops the features behind a sort

f3504233 did not have it.

**Found by** a test of what the watermark releases, on real processes, at 28064712.

**Showed.** A sort had three branches: a sink, a lookup that one payment passed, and a `key_by` with features. That one call was not answered.
The sink got 19 payments, but the features had got none ten seconds later, of any key or task, and the status had no warning. They got all 19 when the service answered, and with f3504233 also when it did not.
[The manual](../../docs/features.md#behind-a-sort-a-window-or-a-join) says that such a record waits "until all tasks of the stage before have had the same watermark, which adds about 0.1 s".

**Cause.** A released record waits for its sender's watermark (`Releasers::marks` in `tarn/src/backlog/ways.rs`), on the ground that this gets as far with no more input.
But a task reports the lowest watermark of all its stages (`tarn/src/task/mod.rs`), and a lookup holds its own until the call has ended, whichever branch it is on. So the features depend on a service that none of their records need.

**Fix.** A task reports a release mark of its own, `Backlog::released_us`, from only the stages that release records on the way to features. A task that only passes such records on reports its senders' marks, less what it holds.
To let a lookup hold the watermark only for its own readers would have left the same stall whenever a window follows that lookup.

**What is left.** A second sort or window on the features' branch goes by its task's one watermark, and so waits for the call, as it did in f3504233.

**Cost.** Up to ten more bytes in each vertex's watermark.

**Tests.** `features_behind_a_sort_do_not_wait_for_a_lookup_on_another_branch` in [`cases.rs`](../../crates/tarn-backfill/tests/one_answer/cases.rs), with up to three shuffles, and its namesake in [`test_moments.py`](../../python/tests/test_moments.py).
