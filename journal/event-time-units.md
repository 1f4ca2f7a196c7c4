# Event times in the wrong unit

**The problem.** Tarn counts microseconds. Kafka, Flink and Avro's usual timestamp count milliseconds, and much JSON counts seconds. In an
earlier trial, a day of records in milliseconds, one a minute, gave one window of 763 to 794 records, dated 21 January 1970, where 1,439
windows of one were right. Nothing warned. [The guard against the far future](bugs/known-4-far-future.md) saw only times that are too large.

**Why it is hard.** The present in seconds, read as microseconds, is half an hour after 1970 began. In milliseconds it is three weeks after. The
made-up times of tests and simulations pass through both. `30 * MINUTE` is 1.8e9, which as seconds is a day in January 2027.

| option | the wrong unit | made-up times |
| --- | --- | --- |
| Warn of any early time | The wrong windows still come out | Every such job warns |
| Guess the unit and convert | Right, if the guess is | Silently changed |
| Refuse unless the partition's watermark is in 1970 already | Refused, until one round time slips through and moves the watermark | A lag keeps the watermark at zero, so the guard stays on |
| Refuse on a coincidence, unless the times began elsewhere. Shipped in stored formats 20 to 25 | Passed for dates before 2002, for round times, and after two stand-ins | Mostly passed |
| Refuse every time from 10⁸ to the 48th day, unless the job says so | Refused | One line. But the start of 1970 in New York, a real stand-in, would stop a job |
| **The same in two ranges, one for each unit** | Refused for every date from March 1973 to 2099 | One line |

The fourth row was [patched three times](bugs/inputs-2-times-in-the-wrong-unit.md), and grew to 122 lines about round numbers, powers of ten and leaps. It could not be finished, since a
simulation and a history from 2000 in milliseconds can have the same code and the same input. So the job says which it is: `job.made_up_times()`.

**The rule** is in `operators/time_unit.rs`. It looks at one number and keeps no state, so a replay repeats it, and sources, features and backfills share it.
`ahead_at_most` with the largest duration still exempts its source, as the manual had promised. It now also exempts the features that only such sources feed.

A backfill used to be refused as a whole if its *first* row seemed to have another unit. With the wider rule one stand-in, such as 2000 in seconds, would have done that, with no way out.
So it is refused if its *latest* row has such a time, and any other such row is left to the source, as in a live job.

## Upgrades

A running simulation that is upgraded without the line would set every record aside, and still say that it runs.

| option | outcome |
| --- | --- |
| Exempt a task whose watermark is in a refused range | Misses a simulation in its first 100 s or within its lag, and a task with no partition. It spares the jobs whose unit is wrong, for good |
| Refuse the upgrade if the memo notes made-up times | Misses a job whose times all passed as old dates or as round, since its memo notes nothing. Refuses a real job that once had two stand-ins |
| **Refuse it if the memo notes made-up times and the source has not left 1970, or if its latest time is in a refused range** | Chosen |

New memos have a tag of their own, so no later upgrade or rescale is judged so.

Features after a source that is not timed have no memo to go by. There the job stops at the first refused record of a key whose history is early, where any other would be a dead letter.
The first plan was to stop for *any* early history. But then a stand-in followed by a time in milliseconds would stop a job that has dead letters, and a caller of an endpoint could do that at will.
So one repeated small time is no history, and a stage that requests reach never stops.

**Wrong guess.** Up to 38 files of tests were expected to need the line. Nearly all keep to their first 100 seconds, or use real dates. But the Rust tutorial did need a change: its third ride ended at second 200. It now has real times.

**What it misses.** Dates from 1970 to February 1973 in another unit, and those after 2099. No rule on the number can end that: 78,796,800 is July 1972 in seconds, and the 79th second of nearly every test. The first row of a simulation that is new passes, and its records fail from its 100th second on.

**The cost** for an ordinary time is one comparison. It was not measured.
