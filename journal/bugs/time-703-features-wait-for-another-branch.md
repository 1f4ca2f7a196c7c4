# time-703: a slow call on another branch stops the features behind a sort

**This bug is open.** f3504233 did not have it.

**Found by** a test of what the watermark releases, on real processes, at 28064712.

**Showed.** A sort had three branches: a sink, a lookup that one payment passed, and a `key_by` with features. That one call was not answered.
The sink got 19 payments, but the features had got none ten seconds later, of any key or task, and the status had no warning. They got all 19 when the service answered, and with f3504233 also when it did not.
[The manual](../../docs/features.md#behind-a-sort-a-window-or-a-join) says that such a record waits "until all tasks of the stage before have had the same watermark, which adds about 0.1 s".

**Cause.** A released record waits for its sender's watermark (`Releasers::marks` in `tarn/src/backlog/ways.rs`), on the ground that this gets as far with no more input.
But a task reports the lowest watermark of all its stages (`tarn/src/task/mod.rs`), and a lookup holds its own until the call has ended, whichever branch it is on. So the features depend on a service that none of their records need.

**The likely fix.** Report a release mark of its own, from only the stages that lead to features. Or let a lookup hold the watermark only if its own records reach a stage that goes by it.

**Test.** `test_features_behind_a_sort_do_not_wait_for_a_lookup_on_another_branch` in [`test_moments.py`](../../python/tests/test_moments.py) is expected to fail.
