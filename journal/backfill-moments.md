# A backfill has one queue

## The problem

A backfill moved a task's clock with each row, and its watermark only at the end of a round, which is an hour of history. Whatever waited for the watermark was then up to an hour out of step with whatever did not.
A patch took sorts through each instant if features or a table followed, but not timers, not the clock, and not the last round. That gave five wrong results, each with a report of success:
[user-502](bugs/user-502-the-clock-behind-a-sort.md), [503](bugs/user-503-features-behind-a-service.md), [509](bugs/user-509-the-end-of-a-left-join.md), [514](bugs/user-514-a-label-leaked-into-features.md) and [518](bugs/user-518-a-union-behind-a-sort.md).

## The options

| option | outcome |
| --- | --- |
| A round for each second, by `--watermark-step 1s` | 502 and 518 passed, up to seven times slower. 509 and 514's table still failed |
| No lag at all | Not built. A stage that keeps a record for 2 s under a lag of 5 s would make it late, and training data would count records that live answers lack |
| The watermark is the moment less the lag | Chosen |

An event-time timer is then a timer that is due one lag after its time. One loop takes the earliest of a task's next input and its next timer of either kind, also after the last row. The round's watermark is only an upper limit.
What is released bears its event time too, so the changes of a table can wait until the first record of their own time.

## Where the first design was wrong

- **It assumed that every record comes at its moment.** One that has waited for a real service or in a `reorder` comes later, and a watermark that followed the moments would make it late in the next task.
  So a task behind such a stage takes a round's input first, and then goes from timer to timer. What it releases still bears the right moment, so a sort after a lookup gives exact features.
- **It would have deleted a moment's event time,** and delayed a table's changes by the lag instead. That holds only while the watermark is not held back, and a stream that is loaded later does hold it.
- **It would have ordered moments by turn.** A round has only one turn, and moments are compared only within a round.
- **The end of time had two jobs.** It released everything, and it kept timers from setting others. Now a timer may set none if it is due after the last row.

## What it costs

A task takes a step for each instant that it releases, where it took one for each round. So do the tasks behind it. `--clock-step` rounds releases too, and so gives the batches back.

These are processor seconds for 150,000 rows in one Python process, before and after in turn. Both builds had little optimisation and the machine was overloaded, so they show only that the cost is modest.

| job | before | after |
| --- | --- | --- |
| `key_by`, `map` | 3.0, 3.7, 4.0 | 4.0, 3.4, 3.6 |
| With a sort between | 4.9, 3.7, 3.9 | 4.9, 4.1, 4.3 |
| The same with `--clock-step 1m` | 3.5, 3.7, 3.6 | 2.9, 3.7, 3.8 |

A `map_batch` behind a sort now gets one record for each call, as it does before one. That was not timed.

## What is still open

A real service's answers leave with the moment that their task has reached. So the clock behind one is too late, and features after a later `key_by` are refused unless a sort comes between.
The remedy is a lookup that answers in turn, with each answer's frame bearing its record's moment. Features behind a `reorder` and a `key_by` get the records in the order in which they left it.
