# How late the job is

## The problem

A Python job whose one slow stage lay behind a shuffle was sent 200,000 records at once. Twenty seconds later, 195,224 were still in Tarn's own queues (an earlier trial). The source had
read them all, so its lag was 0, and the commit delay was under half a second. No alert could fire. [Background work](slack.md) needed the same missing figure.

## Two numbers

| number | what it counts | for |
| --- | --- | --- |
| lag | The age of the oldest input that is unread, in a frame, in a lookup or at a sink | People |
| queueing | The longest that any input has now waited for one task's step | The scheduler |

The first plan had only the lag, with a limit of 150 ms. But on eight quiet cores at 384,000 payments a second, a calm Kestrel's lag was 130 to 200 ms while its queueing was under 10 ms. The rest is the slowest
lookup, which no processor would shorten. A job with a slower service, or a fleet with slow commits, would have been late for ever.

## Whose clock

| option | why not, or what it costs |
| --- | --- |
| Producers' timestamps, as an earlier trial had | They may be event times of years ago, or from a wrong clock |
| The job's time of day | Workers agree on it only to within a second |
| Ages in place of times, so that no clock is shared | The time in write buffers, relays and a paused worker's socket is lost, and in a large job that is much of the wait |
| A frame's tick, as turns used | It starts again at each shuffle. In an earlier trial no task seemed more than 2.7 s behind while a payment waited 7.5 s |
| **The leader's clock, sent with each tick (kept)** | It is wrong by the quickest tick's journey. A frame's short form grows by a byte or two |

Each frame carries its *origin*, the arrival of the oldest input behind it. Nothing of this is logged, so it cannot make a replay differ. What a takeover loses is
replaced by the job's oldest origin at that moment, which every worker has from the last tick. So a backlog keeps its age when its source moves.

Nobody sees a message arrive in Kafka. It came after its partition was last read to the end and before it was fetched, and its timestamp is believed only within those bounds.

A report is sent whenever it changes, and a lag changes all the time. So a worker measures it only when it has a new tick to report anyway, or once in a sweep.

## Across a restart

At 519d9e4a a backlog of 96 s was shown as 0 ms after a restart or an upgrade, and `tarn_lag_seconds` fell with it, so an alert cleared (console-21). A takeover inherits the job's oldest origin from the last tick,
and after a restart nobody had one.

| option | why not, or what it costs |
| --- | --- |
| Believe the timestamps of unread messages | They may be event times, and it does nothing for frames between two stages |
| Store each frame's origin in its cut | Exact, but it changes every cut's tail and archive for a figure that is only shown |
| Store the oldest origin in each task's memo | A reshaping would have to carry it, and the leader would not know it until a task ran |
| **Store the job's oldest origin in the control record, with each cut (kept)** | Six bytes in a write that is made anyway. All restored frames count as old as the oldest, so the lag is too high while they drain, if they came over a long time |

That figure was at first shown like any other, though it could be too high by as long as the restored frames had taken to come. It is now marked as an upper bound for as long as it rests on the stored origin.
One error is left, which nothing stored could mend. Nobody saw the messages arrive that were there before the job's first start, and their timestamps may be event times, so they count from that start.

The stored origin goes only into what is shown. Evictions and turns go by a second set of dates, to which nothing is older than the last start: otherwise an hour's outage would make every stall look cheap beside its replay.
That guess used to reach the evictions by way of a sink's uncommitted frames, and no longer does.

The stored origin is only a floor: a job that was idle when it stopped has no backlog of that age. So the lag is *unknown* until every task has reported and every partition's store has answered. The status leaves the field out, because an earlier launcher cannot read a null there.

## Oldest first

A worker's tasks wait for one whose input is much older. They now compare origins, so an heir's backlog is shared with the frames that pass through it, and waits do not add up along the way.
An earlier trial also held back every source in the job until the latest had caught up. That was left out, since one stuck source would slow the rest. Neither was timed by itself here.

## What is approximate

- A latency sample is the oldest input behind a sink's step, so the histogram's median is above the typical record's.
- Frames are not decoded while they wait, so the count of queued records is their bytes over the mean record's.
- Records in a window, a sort or a `reorder` do not count. They wait on purpose, perhaps for days, and watermarks show that.
