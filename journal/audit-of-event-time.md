# Checking event time under faults

These runs used the release programs of 446ea3de as separate processes, with Kafka and etcd, and with each host in a network namespace of its own. All shared five crowded cores.

## What was found

In each of these bugs, a source goes on trusting an old answer of its store. All are open.

- [core-601](bugs/core-601-a-follower-of-an-idle-partition.md): a frozen follower makes an idle partition's records late.
- [core-602](bugs/core-602-a-replay-skips-the-watermarks-delay.md): a takeover skips the watermark's delay for the task's own idle partition.
- [core-603](bugs/core-603-features-pass-a-silent-partition.md): features do not wait for a partition that falls silent after it has caught up.
- [core-604](bugs/core-604-a-backlog-after-a-pause-seems-new.md): the backlog of a pause seems new, to the lag and to the merge.

## What held

One job in Python and one in SQL had tumbling, sliding and session windows, left and as-of joins, and rolling aggregates. The one in Python also had a sort and event-time timers. Every row was compared with a model's, and was read twice.
Two more jobs had late records, dead letters and random numbers, and the one in Python had collections, tables, a lookup, features and a `reorder`. Those were checked only for ids that were missing or doubled, and for chains of random words.

Fifteen such runs had about 545,000 inputs, 2.4 million outputs and 134 faults, with 62 takeovers and 57 rollbacks. No output was wrong.

| faults | result |
| --- | --- |
| Workers and leaders were killed, paused and cut off, under both finalities and with both Kafka sinks | Every row was right |
| One worker's disk or all of them filled up, froze, or lost what had not been synced | Every row was right. With every disk full for a minute, the job went on by itself afterwards |
| The checkpoints' file system filled up, twice | Output went on |
| One zone of two or three was paused or cut off, twelve times | There was no rollback. The worst lag was 3.2 s |
| Sinks stood in at least 15 times, once beside a frozen broker, and otherwise while Kafka gave out no epochs | No output was missing or doubled |
| A backlog of 60,000 records was merged through twelve faults | Every feature was exact |
| Large state had thin standbys and three stores, through eight faults | All 707,200 records found the right state, and there was no rollback |

## What was not tried

- A handover does not set `taken_over_at`, so it may make another task's idle records late. See core-602.
- A source that a full disk or backpressure holds takes no step, so it probably cannot say that it is behind. That would be another way to core-603.
- When something else had taken all the room on every disk, restarted workers joined and died again and again, which once cost 21 rollbacks in 50 s. The job did not fail, but fifteen with no progress between them would fail it, as larger state might cause.
- A disk that is slow but not frozen, a power cut under `tarn run` or under Kafka, a bucket other than a mock, and calls that write were left out.
