# Loading first, and sorting, ride on watermarks

**The problem.** A fraud job that was written from the manual alone was wrong in two ways, both because sources race. With rolling sums
in plain keyed state, 96% of the rows from a backlog were wrong. And on a cold start, 116,681 of 200,000 payments came
before their profile. The options below were weighed on paper; only the chosen ones were built, and none was timed.

## Knowing that a table is loaded

| option | why not |
| --- | --- |
| Start the stream when the table's offsets reach their end | Its records may still be in a channel or a lookup, and the stream overtakes them |
| Hold the stream's records in the join until the table is there | The whole backlog goes into state, and the join still needs to hear of the end |
| A marker down every channel | Channels carry nothing but records, and the source would still need an answer from the far end |
| A flag in the control store | A rollback can undo the records and leave the flag |

**The choice.** A [watermark](watermarks.md) is reported only when its step is final and its frames are consumed, which is
just what "applied" means. So it has one more byte: the turn up to which sources are loaded. It is a number and not a
flag, because a vertex behind both a table and history would otherwise keep the history waiting for itself. A source
starts when the lowest over *all* vertices reaches its turn, and logs that as a decision. A rollback that undoes any of
the table's steps also undoes that one, whose tick is later. The protocol has no new rule.

**A wrong guess:** that a waiting source could simply count as idle. Its tasks hear of their turn at different moments,
so the first to start would move the watermark past the others' records. Instead a waiting source's watermark follows the
history's. It holds nothing up, and it is already waited for when the history ends.

## Sorting

Records wait in rows, which can go to disk, and only a timer for each key and time stays in memory. That still grows
without limit when one partition races ahead, so sources that feed a sort are aligned. Flink bounds the lead in event time,
with a setting. No default would do: each round of the watermark lets the job advance by that much, so an hour is too
slow for a month's sparse backlog and too much for a dense one. Tarn bounds the lead in records. It counts each batch at its
*median* record. By the partition's watermark, one record from the far future would stop it for good. The first version
went by the earliest record, and a test showed that one old record then let 50,000 others through uncounted.

Alignment is not applied to windows. There a quiet partition delays only the windows today, and would stop every branch.

Rolling aggregates follow SQL's `RANGE`, in which records of equal time count each other. So they need no order for ties,
and can be checked against any SQL engine. Panes would need fewer rows, but are exact only at their edges.

**Checked** by property tests against batch computations, with crashes, rollbacks and a change of parallelism, and by
`features.rs` among the command's tests: over 220,000 payments through Kafka, with a takeover and a rollback during the
load, in the backlog and live.

**Limits.** Retracting is cheap on average, but one record does all of it for the gap before it. The sort and the rolling
aggregates read their rows one at a time, with no reading ahead. A new primary forgets its lead, and may read as much again.
