# inputs-2: times in the wrong unit that pass

**Showed.** After one record with the time 1, or 1 January 2000 in seconds, a task took times in seconds and milliseconds for good, with no warning. Producers write such a time when they have none.

**Cause.** One early time that made sense in no unit marked the task's times as [made up](../event-time-units.md).

| option | outcome |
| --- | --- |
| Ignore the smallest times, such as those below 1,000 | Misses the usual defaults of clocks, 1980 and 2000 |
| Exempt only times near the largest made-up one | The year 2000 and the present are within a factor of two |
| **Ask for two early times that differ** | Chosen. A stand-in repeats itself, and made-up times move on |

Only the last was built. The source's memo keeps the first such time. Its pinned layout was that of a type which is not stored, and is now that of the stored one.

**Old dates** in the wrong unit at first got only a warning, since a simulation that starts on its eighteenth day sends the very same records as a history from 2017 in milliseconds, and 72ae7e51 ran both.
That weighed the two wrongly. Replaying a history is common, and its windows were silently wrong. Such a simulation is rare, and a refusal tells it the one line to add. So every date from 2002 to tomorrow is now refused, and the warning is gone.
The range starts in 2002 because 10⁹ and 10¹², which people do choose as a made-up start, fall in September 2001. A round time also passes with one microsecond more or less, as tests of windows send those.

**Two dates before 2002** then still ended the check. Now only times that no date since 1973 is likely to be count as made up, and even they do not excuse a leap to the present.
The memo keeps the latest made-up time for that. A simulation that starts at an odd time after its first 100 seconds must now say that its times are made up, before it reaches such a date.

**Dates before 2002** themselves still passed, and no rule on the records can end that. 946,684,800,123 is the first second of 2000 in milliseconds, and the eleventh day of a simulation in microseconds.

**Fix.** All of the above is deleted. Every date from March 1973 to 2099 in either unit is refused, unless the job says that its times are made up. [The decision](../event-time-units.md) has the options.

**Tests** are in `crates/tarn/tests/jobs/time_units.rs`, and those of upgrades in `operators/time_unit.rs`.
