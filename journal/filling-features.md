# A new feature says that it is still filling

**The problem.** In a trial as a fraud team would use Tarn, an upgrade added `count_30d`. It read 1 for a card whose true count was 52, and nothing marked that. A rule such as "a card that has never been seen" would have fired for every card, for a month.

## What a value is meanwhile

| option | why not |
| --- | --- |
| Always `None` | A model that was trained with no missing values may fail on every record, and a count that starts low may be just what its author expects |
| Partial values with a flag beside each | Every program that exists ignores the flag, so the default would stay wrong |
| **Refuse the upgrade until the stage chooses** | It breaks an upgrade that used to pass, and one word mends that |

## When a range is full

These were weighed on paper, and only the last was built.

| option | why not |
| --- | --- |
| Leave a trace in each key's history, as dropped records do. A key that is new would then have exact values at once | A key that was removed as idle looks new, and a new stage has no history to leave a trace in |
| The author gives the date | It is a guess at when the upgrade will run, and a wrong one gives partial values in silence |
| The time of the first record that a task sees, and its `lag` | The default `lag` is a day, so a range of a minute would be unknown for that long |
| The clock of the stopping point | A new stage's task has no forebear to tell it |
| **The clock of each task's first step,** which it takes at once | After a start from an old savepoint, a range is unknown for longer than it need be. Records that were dated ahead of the clock are not allowed for |

The step's clock is logged, so a replay finds the same time. The stage's meta keeps it for good, since a late record may ask at any time, and a rescale takes the latest.
A range that is no longer than its feature's range and `lag` together needs nothing, since that history is there.

**Tests.** `a_feature_is_unknown_just_until_its_range_is_full_through_failures_and_rescales` draws upgrades, rescales and failures, and holds each value to a count of all that was sent. `python/tests/test_filling.py` has real processes, a kill and a savepoint.

## What a second pair of eyes found

The first design went by the plans alone, and a plan says what a feature is meant to keep, not what it has.

| found | cause | now |
| --- | --- | --- |
| A job was killed, and started with a range of 30 days in place of one. It gave 59 for 401, under any choice | That counts as a replay with mended code, which has no reshaping in which to note anything | It is refused, and told to stop first |
| 24, then 48 and then 72 hours gave 104 for 146. After one rise within `lag`, a late record got 17 for 50 | Each plan covered the next one's range. The key's trace knew better, but it spoke only for the ranges that it had been made under | A trace counts for any range, unless the job has chosen partial values |
| A feature was added as partial, and then made unknown. It gave 1 for 11 | Nothing was noted under that choice | It is always noted |
| An edited savepoint was imported beside a new feature, and gave 1 for 3 | An import was taken for the history of all features | A history that lacks a feature gets a trace over all its records |

The finder proposed to note the clock whenever a history grows, which needs no traces. But a job whose records are old, as in a catch-up, would then have had only `None` after a mere rise of `lag`, though it had dropped nothing that mattered.
To find a key's traces means looking at all its buckets, so punctual records do that only for one longest range after a history has grown or been imported. The time of that is stored as that of a feature with no name, so the format stays.

A stage that goes by the clock does note every growth, since [its idle keys leave no trace](bugs/tools-503-a-longer-lag-counted-as-history.md).

`python/tests/test_filling_histories.py` draws series of such upgrades. Four of its eight seeds failed before.
A full import into a stage that is already filling still gives `None` until the range has passed, since the note outlives the rows.
