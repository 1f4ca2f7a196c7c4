# A record gets the same features in every mode

**The problem.** [The merge of a backlog](backlogs.md) kept the order of records only while a source was behind, and only through a sort. Any jump of the watermark upset it, as did a window, a left join or a timer. Five lists said which stages hold records, and each differed.

**The rule.** A record's *moment* is when a live job with no delays would have it. At a source that is its time. What the watermark releases has the moment at which it was due, plus the largest lag of the sources before that stage. Features get their records in the order of their moments.

## The oracle

[`one_answer`](../crates/tarn-backfill/tests/one_answer/main.rs) draws two to six stages from shuffles, splits, unions, sorts, `rolling`, three windows, three joins, a table, a lookup, timers and features, with lags, skewed partitions, wrong dates and a parallelism.
Its reference has one task and a step each second, so its clock shows each record's moment. A count is right if it has every earlier record whose moment is over a second before, and none whose moment is over a second after. So the reference does not rely on the merge.

| mode | outputs that differed before, in 60 seeds |
| --- | --- |
| Live, with quiet spells and jumps of the watermark | 36 |
| A catch-up, with crashes | 58 |
| A catch-up with a stop | 28, in which records were late. Its counts were mended [later](horizon.md) |
| History beside live records | Live records waited for over half a second |
| A backfill | 102 |

With their [exclusions](../crates/tarn-backfill/tests/one_answer/exclusions.rs), the live mode now passes 800 seeds, and the catch-up all of those but seed 540. In history, seeds 239, 401 and 536 each have one wrong count behind two waits in different tasks, probably at the edge of a merge. Those four pass since [the horizon](horizon.md). The aim was 20,000, and ten on real processes.

One job ran on real processes: a sort, a `key_by` and features in Python, with three workers on three cores of a very busy machine. The new build was less optimised than f3504233.

| | f3504233 | now |
| --- | --- | --- |
| Wrong counts, through a quiet partition, a savepoint, a kill and a stop, with a `silence` of 5 s | 1,552 of 4,277 | 0 of 4,539 |
| Median delay, in two runs each | 0.13 and 0.14 s | 0.23 and 0.24 s |
| The slowest 1% of those | 0.22 and 0.26 s | 0.37 and 0.44 s |
| Median delay with a `silence` of 5 s, which lets ticks be slower | 1.06 s | 1.83 s |

What this costs a catch-up has not been timed. A job without features by the records' times has no lanes.

It has no mode for a backfill that is saved and goes live, no `idle_after`, and no delay of watermarks, since a `TestRun` has neither savepoints nor the worker's sources. A stream whose watermark comes only after the backlog stands in for that delay.

## The choices

| question | choice | what lost |
| --- | --- | --- |
| When are released records merged? | Always. Each waits until its sender's watermark has passed it, which needs no more input | A longer merge does nothing for a quiet partition that wakes. A hidden sort would make the waiting records state |
| For which watermark? | The sender's, and those of the other senders that have the same sources | The task's own would let one quiet input hold the others. The sender's alone leaves two sorts of one stream unmerged |
| How far has a task with waits come in a merge? | To its first event-time timer, plus the lag | Its watermark plus the lag would make every `process` with timers wait for the watermark, though most set none by it |
| What is a lane? | The sending task and the stage that released the record. A stage with state makes one lane of all its input | A lane for each wait, throughout, would let a key's older result pass a newer one |
| Several lanes reach features within one task | The plan puts the features in tasks of their own | A merge inside a task would be a second kind of held record |
| Released records pass a lookup | Outside a merge they lose their moments | To keep them, every answer would wait for the slowest call |
| How does a live record pass history? | The receiver sees that its moment is current, and that the merge is only for history | A flag in the frame would be lost in a lookup |

These were weighed on paper, but for the fourth, whose first two versions the oracle refuted.

## Wrong guesses

- **That one bit could tell a task's released records from its others.** With a sort of half of a window's results, two stages release in one task: 3 of 150 seeds failed. A record now knows which stage released it.
- **That a lookup's branch must share a lane with whatever it meets.** One seed in 200 had a sort behind a lookup.
- **That a released record could tell the next task that the watermark may pass up to its time.** A later record of its lane may be earlier, and would be late. So a watermark takes longer behind each merge.
- **That seed 540 fails because the sources leave a merge before a long branch has heard its end.** Keeping released records behind the others until the sources were back changed nothing, and was undone.
- **That the source must log its partitions' ends by the minute** in order to judge a time. It logs one bound in a step whose input has waited, and nothing in a live one.

## What is left

- **A process among waits.** A stage that gives records both at once and from event-time timers gives a step's records first, and then its timers'. To interleave them, its watermark would have to move with each record.
- **A quiet partition.** Nothing says for how long it will be quiet, so the end of a merge does not wait for it.
- **A watermark that goes back,** as when an idle partition wakes, can keep records that were released just before until it has come as far again.
- Features behind a job's own `reorder` are not refused. In a catch-up its records come in order, so it holds them only behind a dead letter.
