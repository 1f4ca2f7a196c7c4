# time-701: in a backlog, old timestamps make punctual records look like the future

f3504233 did not have it.

**Found by** a test of catch-ups on real processes, at 28064712.

**Showed.** A backlog had 12,000 payments of the last two hours, in perfect order and none ahead of the clock. Each message's timestamp was two hours to two days before its event time, as when a producer passes on the timestamp of an earlier message.
8,281 counts were off by over a tenth, and no window closed. The status warned of event times far ahead of the clock. No count was off with timestamps that equalled the event times, or with f3504233.
[The manual](../../docs/features.md#backlogs) says that "a record still gets the features that it would have had live", and that the merge uses the source's event time.

**Cause.** `came_us` in `tarn/src/operators/source.rs` takes a waiting message's timestamp for the time of its arrival. Its lower bound is the last time at which the task saw the partition's end, and a task that has just started has none.
So such a record counts as over an hour ahead. It moves no watermark, and its timestamp becomes its moment, by which the backlog is merged. A live record is held against the clock, so it shows nothing of this.

**Fix.** Of a time and a timestamp that contradict each other, the wrong one is that which the rest of the partition contradicts too (`operators/arrivals.rs`). A source counts how many more of a partition's timestamps have agreed with their times than have not, live and in a backlog, and stores that.
While most have not, its records are held against the clock, as in f3504233. A message also came no earlier than its partition's watermark, so a minority of old timestamps does no harm either. A partition's first message goes by the 15 after it.

**A fix that failed.** Merging such records by their own times again, as f3504233 does, made 7 counts wrong in seed 58 of the oracle's catch-up, whose records have wrong dates. It was taken back. [The older bug](user-517-a-wrong-date-in-a-backlog.md) made sound records late, which is worse.

**What cannot be known.** A partition in which most dates are wrong looks the same as one in which most timestamps are, so its dates are believed in a backlog.
Among sound timestamps, a record with an old one that comes after a gap of over an hour moves no watermark, and the status warns.

**Cost.** One more lookup in a small map for each record of a timed source, and up to 15 bytes of meta for each partition.

**Tests.** The oracle's `in_a_catch_up_with_old_timestamps`, and `test_a_backlog_moves_the_watermark_though_its_timestamps_are_older_than_its_times` in [`test_moments.py`](../../python/tests/test_moments.py).
