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
