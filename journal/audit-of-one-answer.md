# Checking that every mode gives one answer

[The merge of released records](one-answer.md) and [the backfill's one queue](backfill-moments.md) were tried on real processes at 28064712, with Python jobs, and compared with f3504233.

## What was found

| bug | is it new? |
| --- | --- |
| [time-706](bugs/time-706-a-clock-timers-output-is-late.md): in a backfill, what a timer by the clock gives is late | Yes, but for a lesser form |
| [time-701](bugs/time-701-old-timestamps-in-a-backlog.md): old timestamps spoil a backlog's features and windows | Yes |
| [time-702](bugs/time-702-a-table-that-is-joined-twice.md): a table that is joined twice shows its future | No |
| [time-705](bugs/time-705-a-pair-passes-an-unmatched-record.md): a left join's pair passes its key's earlier result | Yes |
| [time-703](bugs/time-703-features-wait-for-another-branch.md): a call on another branch stops features | Yes |
| [time-704](bugs/time-704-branches-of-a-left-join-are-refused.md): branches of a left join are refused | Yes |

## What held

One job had features behind nine kinds of wait: a sort, three kinds of window, a left join with and without a `key_by`, event-time timers, a window behind a sort, and two earlier features. Each count had to be its record's rank by time, and each run had to give a backfill's records.

| mode | answers | faults | wrong, missing or late |
| --- | --- | --- | --- |
| Backfills with one and three tasks | 38,740 each | | 0 |
| Live, with `idle_after` | 5,950 | Four kills, a pause and a rollback | 0 |
| Live, with catch-ups | 6,861 | A rollback, and three pauses of all workers for 7 s | 0 |
| A backfill that was saved and went live | 38,498 | Two such pauses and a kill | 0 |
| History that was sent to a running job | 35,787 | Three kills and a pause | 0 |
| An upgrade from f3504233 | 6,936 | Two kills | 0 of the new release's counts. Those that f3504233 had got wrong were carried on in one output |
| Live, with savepoints | 3,689 | | 8 counts. So [a stop in a merge](backlogs.md#a-stop-during-a-merge) needs no backlog now |

- On Kafka, partitions that ended in a commit marker, an abort marker, deleted records or nothing all went idle. Through three takeovers, none of 387 records was late or wrongly counted.
- Of 90 random backfills with waits and timed tables, 82 met exactly the rows of their time. The other eight were time-702.
- A row that was dated ten years ahead did not keep a backfill's repeating timers going.

## A second reading of the changed tests

These are the ones under "Time and order" and "Backfills" in [the list](changed-tests.md).

| test | verdict |
| --- | --- |
| `follow` in `clock/tests.rs` | As strict for the new rule. It gives the same offsets and asks for the same numbers, and a new test covers a jump of the process's own clock. It sets the wanted origin directly, so only that new test calls `correct` |
| `test_a_message_that_came_during_a_pause_has_its_age` | Stricter. It has the same steps and the same bound, and must now pass |
| The oracle's `in_a_backfill` | Stricter. All three exclusions are gone, and a table's row must be exact, where a second either way was allowed. It has two gaps: any refusal that says "Give --stub" is accepted without a check that it was needed, and one that says "use join_as_of" still ends the seed's comparison, with no bound on how many seeds do so. That second kind now covers left joins too |

## Leads that were not followed

- With `--clock-step 1s`, features behind a sort and a `key_by` had 3,062 wrong counts in 7,200, where f3504233 had none. The manual allows that, but such a backfill gets worse with no warning.
- With `--clock-step 1s`, a record behind a sort met a table's row from its future in 6 of 14 random backfills, probably by under a step. In f3504233 it met stale rows.
- By reading: a `process` with event-time timers has one lane, so live records and requests wait behind what its timers give. With time-703 they would stall too.
- The frozen follower of core-601 and the cut of core-602 were not run again, since they need six brokers. No job in Rust or SQL was run, and no wrong clock.
