# inputs-2: times in the wrong unit that pass

**Showed.** After one record with the time 1, or 1 January 2000 in seconds, a task took times in seconds and milliseconds for good, with no warning. Producers write such a time when they have none.

**Cause.** One early time that made sense in no unit marked the task's times as [made up](../event-time-units.md).

| option | outcome |
| --- | --- |
| Ignore the smallest times, such as those below 1,000 | Misses the usual defaults of clocks, 1980 and 2000 |
| Exempt only times near the largest made-up one | The year 2000 and the present are within a factor of two |
| **Ask for two early times that differ** | Chosen. A stand-in repeats itself, and made-up times move on |

Only the last was built. The source's memo keeps the first such time. Its pinned layout was that of a type which is not stored, and is now that of the stored one.

**Still open.** Old dates in the wrong unit get only a warning, and two different dates before 2001 end the check. A simulation that starts on its eighteenth day sends the very same records as a history from 2017
in milliseconds, and 72ae7e51 ran both. So any rule that refuses one refuses the other. Only a source that declares its unit would end this.
A `TestRun`'s clock starts in 2030, so today's date is an old one there.

**Tests.** `one_time_that_stands_for_a_missing_one_ends_no_check_even_after_a_crash_and_a_restart`, and two that are expected to fail, in `crates/tarn/tests/jobs/time_units.rs`.
