# time-701: in a backlog, old timestamps make punctual records look like the future

**This bug is open.** f3504233 did not have it.

**Found by** a test of catch-ups on real processes, at 28064712.

**Showed.** A backlog had 12,000 payments of the last two hours, in perfect order and none ahead of the clock. Each message's timestamp was two hours to two days before its event time, as when a producer passes on the timestamp of an earlier message.
8,281 counts were off by over a tenth, and no window closed. The status warned of event times far ahead of the clock. No count was off with timestamps that equalled the event times, or with f3504233.
[The manual](../../docs/features.md#backlogs) says that "a record still gets the features that it would have had live", and that the merge uses the source's event time.

**Cause.** `came_us` in `tarn/src/operators/source.rs` takes a waiting message's timestamp for the time of its arrival. Its lower bound is the last time at which the task saw the partition's end, and a task that has just started has none.
So such a record counts as over an hour ahead. It moves no watermark, and its timestamp becomes its moment, by which the backlog is merged. A live record is held against the clock, so it shows nothing of this.

**The likely fix.** Keep with each partition's position when its end was last seen, so that the bound outlives a restart. Or doubt the timestamp, and not the event time, if most of a partition's records seem to be ahead.

**Test.** `test_a_backlog_moves_the_watermark_though_its_timestamps_are_older_than_its_times` in [`test_moments.py`](../../python/tests/test_moments.py) is expected to fail. It shows the watermark, and not the counts.

**A fix that failed.** Merging such records by their own times again, as f3504233 does, made 7 counts wrong in seed 58 of the oracle's catch-up, whose records have wrong dates. It was taken back. [The older bug](user-517-a-wrong-date-in-a-backlog.md) made sound records late, which is worse.
