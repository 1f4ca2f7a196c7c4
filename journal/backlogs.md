# A backlog is merged by time on its way to features

[A later change](one-answer.md) gave released records their moments, put lanes on disk, and let live records pass history.

**The problem.** `features` answer at once, from the records that have come. Live, those are all the earlier ones. After a stop of 150 s, 47% of merchants' one-minute counts
were too low by over a tenth, though every partition was in perfect order. The manual advised a sort, which makes every live answer wait for the watermark.

All figures are the share of counts that were off by over a tenth and by more than two. They are from one run each, of a Python job on Kafka, with everything on four cores of a very busy machine.
About 0.1% at 150 s and 0.3% at 20 days is the error of the buckets, which a sort has too.

## Where the disorder came from

These are at 519d9e4a, with 300,000 payments. The range is a minute for the backlog of 150 s, and an hour for that of 20 days.

| partitions | source tasks | stages with a key | 150 s | 20 days |
| --- | --- | --- | --- | --- |
| 1 | 1 | Merchant | 0.08% | |
| 1 | 1 | Card, then merchant | 0.4% | 82% |
| 6 | 1 | Merchant | 1.2% | 97% |
| 3 | 3 | Merchant | 22% | |
| 6 | 3 | Merchant | 33% | |
| 6 | 3 | Card, then merchant | 47% | 99.7% |
| 6 | 3 | Card, then merchant with a sort | 0.1% | |
| 6 | 3 | Card with a sort, then merchant | 8.9% | |

In a dense backlog, most of it is source tasks that drift apart. In a sparse one, each cause is enough by itself: one step of one partition spans hours, and so does one frame between two stages.
So nothing that works on whole steps or frames can do. The merge must go record by record, at every shuffle on the way.

## The options

Only the last was built. The sort was measured as it stands, and the rest were weighed on paper.

| option | why not |
| --- | --- |
| Always sort | Every live answer waits for `lag` and a watermark. A quiet partition stops all. It needs a timed source, which `features` do not |
| Align the sources alone, by a lead in records or in time | The table above: one partition through two stages is 82% wrong. A lead of a twentieth of the range would take 576,000 round trips for 20 days of a one-minute range |
| Take whole frames in the order of their times | A frame spans too much. Reading parts of several at once would change the protocol |
| A sort inside `features`, only while the job is behind | Waiting records become state. Their type would then bind every upgrade, and savepoints would need a table for them. It changes a partition's order, which the stages after it may rely on. It cannot know how far an untimed source has come |
| **Merge the encoded records as they enter each task, only while the job is behind** | |

## The choice

- **Lanes, not a sort.** The records of one partition or task never pass one another. So the merge gives only orders that were possible before, no promise changes, and a wrong time costs only the benefit.
- **It waits for what is unread, not for what may come.** A watermark has one more part: the time that the partitions which are behind have come to. Quiet and empty ones have no say. It travels with the watermark, so it cannot overtake a record, and the protocol has no new rule.
- **Live records have no moment.** They carry two more bytes, and are never held. A job with no `features` by the records' times has no lanes at all.
- **Held records are in flight, not state.** A stop and a savepoint let them go first. The price is that those records may lack what was still unread.
- **A partition's lead is what the merge takes of it in about a second.** A fixed number of records, as a sort has, would put a quiet partition days ahead of a busy one.

| case | 519d9e4a | now |
| --- | --- | --- |
| 150 s | 47% | 0.10% |
| 20 days | 99.7% | 0.31% |
| The same, with skewed and empty partitions, and one time in ten mistaken | 99.6%, with none mistaken | 0.32% |
| The same, with an untimed source, one time in a hundred mistaken, and a kill | | 0.51% |
| The same, with all workers killed | | 0.31% |
| The same, with a sort before the last `key_by` | | 0.34% |
| The same, sent to a running job | 98.9% | 0.40% |
| 10,000 records of the same, sent to a running job | | 0.95% |
| 160 s, with skewed partitions and a stop after a third | | 0.30%, most of it around the stop |

Live, at 1,000 payments a second with times up to 5 s out of order, a run through a kill had a median wait of 49 ms and a longest of 182 ms. At 519d9e4a those were 48 and 230 ms.
Other runs of both builds were several times slower, as the machine's load came and went.

What the merge costs a catch-up in an optimized build has not been measured. In one without optimization, 100,000 payments took 11.7, 10.1 and 12.6 s. With features by arrival, which need no merge and no function for the time, they took 11.3, 5.0 and 5.2 s.

## Wrong guesses

- **That the age of unread input would always show a backlog.** History that is sent to a running job is new, and 2.4% went wrong before the merge began. Now a step that reads a second's worth of one partition begins it by itself.
  That alone made it 13%, because the merge began while the sender was still at work, and a partition that was read to its end for a moment was not waited for. So one whose times outrun the clock is waited for a second longer.
- **That the read mark could end every wait.** It stands still while a source waits for its turn, and that source waits for the held records. Now a task that holds records asks the sources to take part.
- **That a record from the future could be due at the median of its followers.** Half of those then wait behind it. The seeded test had 32 wrong answers in 1,500 for that, and for late records that outvoted their neighbours.

## A backfill and its tables

A backfill had two ways to join a record with its table's future. A table with only `--time` was loaded first, as it is live: 1,000 of 1,000 payments saw a later block. It is now merged by time like any stream.
And behind a sort, records waited for the watermark while changes did not: 6 of 1,000.

| option for the second | why not |
| --- | --- |
| End a round at each change | A round goes through every process, and a table may have millions of changes |
| Keep versions in the table | The join would need each record's time, which a Rust record need not have. That belongs to a join that is as of a time live too |
| Let the watermark follow every record | A savepoint needs it a lag behind, and it would pass records that wait for a service |
| **Changes wait as long as the records, and the sort is taken through a round one instant at a time** | |

What the sort gives then bears its instant, so the order also lasts through later shuffles, for a join or for `features`.
The first version stopped the clock at the last payment, and the last window met five later changes.

## Where a backfill cannot know a record's time

Waiting changes mend sorts and windows only. With ten limits and ten payments, payment 2 met limit 9 after an event-time timer or a `reorder`, or behind a sort when the table came of the same stream. It met no limit at all in a union with sorted records.
A table with `--time` whose records had none was loaded first, with only a note. Training data was then wrong, and the backfill reported success.

| option | why not |
| --- | --- |
| Have a lookup await its answers before each change | It mends one case of five, and makes calls one at a time if the table changes often. It was weighed on paper only |
| Move the watermark with every record, as live | A timer's record would still meet the table a `lag` later |
| Refuse any `process` with timers before a join | Most only clean up, or go by the clock, and their records do meet the right row |
| **Refuse by the graph, but stop for a timer only when an event-time one gives a record** | |

`join_as_of` is exact in all those cases, so the refusal names it. `--inexact-join` is for a table that is really meant to be met as it is.

## Three holes that were closed

Each is a variant of the seeded test, which has 1,500 payments, mistaken times and crashes, and allows no wrong count.

**A lookup undid the merge.** It keeps only each key's order, so records that asked nothing overtook those that waited. Live, that is a disorder of milliseconds. In a backlog, the same milliseconds span hours.

| option | why not |
| --- | --- |
| Give answers their moments, and leave the order to the next merge | A lane never reorders, and features in the lookup's own task have no merge before them |
| A second queue behind the lookup | It is a second kind of waiting record, with its own share of cuts, savepoints and limits |
| **Every record of a backlog takes a call's number, and answers are logged in the order of those numbers** | |

A record that asks nothing gets its reply at once, and waits for its turn like any other. Each keeps its moment, and the task's merge stands at the first that waits. The price is that a slow answer holds up other keys,
but only during a merge, and only on the way to features. The waiting record is a new variant in a lookup's meta, so the stored format rose to 28.

**A `map` hid the time.** A source with no `time` took its moments from the features' function only if its records reached them unchanged. But a source's own task needs no order, since its partitions are lanes.
So the moment is now taken as a record leaves that task, after any parsing.

**A silent partition was passed over after ten seconds.** That chose a wrong answer over a late one. The merge now waits for as long as the store is silent.

## What is still open

### A stop during a merge

[A horizon](horizon.md) has since mended this, for sources whose times are known as they are read.

A stop lets the held records go, so their features lack what is still unread. Commit 0751684a tried to carry them through the stop instead. The sources stand still, every task lets go what is due,
and each heir takes its share of the lanes from its forebears. It was built in the operators and in `TestRun`, and not in workers or savepoints. Its test stops a backlog of 1,500 payments after 300 answers, with four seeds.

| the job goes on with | wrong counts today | with the records carried |
| --- | --- | --- |
| Another parallelism | 55 to 73 | **None wrong, none lost** |
| A new field in the record | 55 to 73 | The upgrade fails, and only once the job has stopped |
| The first features discarded | 55 to 73 | **179 to 207 payments lost** |
| Another parallelism, where only a `filter` lies between two `key_by` | 75 to 139 | **188 to 449 payments lost** |

State passes from task to task by the names of stages that keep it. A held record belongs to no stage, but to an edge, and a task whose stages keep nothing, or are discarded, has no heir. Nobody then reads its meta, so nobody can even refuse.
And a stop cannot know which code will follow, so it cannot choose to let the records go for the one kind of heir and keep them for the other. Losing payments is worse than low counts, so this was not kept.
It would need edges to have names and heirs in the plan, a note in the control record that a stopping point has held records, and a way to migrate a record's type.

The other cure is to read on, before stopping, up to the latest record that has been read. But a quiet partition is read to its end. In the same runs, 96 to 100% of the unread payments were earlier than the latest one read, so the stop would wait for the whole backlog.
And a stop or a rescale is just what an operator wants when a job is behind, so it cannot be refused.

### The rest

These options were weighed, and none was built.

- **The first records of history that is sent to a running job** look like live records that are late. To hold those would delay live answers, which the merge must not do.
- **A time that is first known after a shuffle.** The source's task must say how far it has come before that time exists. Tarn could refuse such a job, but a stream with no time in its records would have no way to comply.
- **A `reorder` that waits for a dead letter's number** waits by the clock, for up to 35 s. To hold the merge meanwhile would hold back the very input that ends the wait.

## Limits

- A live catch-up joins a table that has no `time` as it is now. Such a table keeps one row for each key, and Kafka may have compacted the rest away, so there is nothing else to join. [`join_as_of`](temporal-joins.md) was built for jobs that need more.
- A partition that is behind for good holds the others to its time.

**Tests.** `crates/tarn/tests/jobs/backlogs.rs` and `python/tests/test_backlogs.py`, and `test_backfilled_joins.py` beside it. The first has an expected failure for a stop (44 of 1,500 counts are wrong), for history that is sent to a running job (49), and for a `reorder`. Each passes without its cause.
