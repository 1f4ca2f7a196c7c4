# Event times in the wrong unit

**The problem.** Tarn counts microseconds. Kafka, Flink and Avro's usual timestamp count milliseconds, and much JSON counts seconds. In an
earlier trial, a day of records in milliseconds, one a minute, gave one window of 763 to 794 records, dated 21 January 1970, where 1,439
windows of one were right. Nothing warned. [The guard against the far future](bugs/known-4-far-future.md) saw only times that are too large.

**Why it is hard.** The present in seconds, read as microseconds, is half an hour after 1970 began. In milliseconds it is three weeks after. The
made-up times of tests and simulations pass through both. `30 * MINUTE` is 1.8e9, which as seconds is a day in January 2027.

| option | the wrong unit | made-up times |
| --- | --- | --- |
| Warn of any early time | The wrong windows still come out | Every such job warns |
| Refuse any time before some year | Refused | Every such job stops, until it opts out |
| Guess the unit and convert | Right, if the guess is | Silently changed |
| Refuse unless the partition's watermark is in 1970 already | Refused, until one round time slips through and moves the watermark | A lag keeps the watermark at zero, so the guard stays on |
| **Refuse on a coincidence, unless the times began elsewhere** | Refused for recent data, and a warning for old data | Pass |

Only the last was built. The other rows are reasoning, and the fourth was the first design.

**The rule** is in `operators/time_unit.rs`.

- A time is refused if, read as seconds or milliseconds, it is within the 30 days before the step's clock or the message's timestamp, or the day after.
  That is 2.7 seconds and 45 minutes of the made-up scale. The record is a dead letter, or stops the job, as an undecodable one does.
- A time that is any other date from 2001 to 2100 in those units gets a warning. An old data set looks so, but so does a simulation that starts on day 15.
- A whole second in the first range, or a whole hour in the second, passes. Real data with one record a day hits that once in 125.
- Once a task has read two different early times that are in neither range, its times are made up, and nothing more is checked. Zero does not count, since it often
  stands for no time. That is kept at the end of the source's memo, so a replay refuses the same records.
- `ahead_at_most` with the largest duration, which the documents already gave for made-up times, turns the check off.

**What it misses.** Old data in the wrong unit that is sent anew got only the warning, and [is now refused too](bugs/inputs-2-times-in-the-wrong-unit.md). Two different sentinel times turn a task's check off, as [one did at first](bugs/inputs-2-times-in-the-wrong-unit.md). A job that was
stopped in stored format 19 with its watermark in 1970 counts as made up, so that no upgrade starts to refuse its input.

**The cost** for an ordinary time is two comparisons. It was not measured.
