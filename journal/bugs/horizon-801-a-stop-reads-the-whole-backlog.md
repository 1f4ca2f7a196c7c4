# horizon-801: a stop reads the whole backlog if its times are out of order

It is open. It came with [the horizon](../horizon.md).

**Found by** stops and savepoints of a Python job in a catch-up, at 8794b0a4 or just before.

**Showed.** A job with a timed source and `features` began with a backlog of 60,000 payments of 20 days, and was stopped after its first answers. The build was not optimised.

| the backlog | read when the job had stopped | the stop took |
| --- | --- | --- |
| In the order of its times | 2,117 | 1.5 s |
| Shuffled | 59,998 | 12.8 s |
| One busy partition beside quiet ones, with one time in ten dated a year ahead | 60,000 | 20.7 s |

With a millisecond's work for each record, a savepoint failed in both cases after three pauses: "the job does not finish the records that it has read". An optimised build from before the horizon stopped the shuffled backlog in 1.4 s, and took its savepoint in 2.5 s.

**Cause.** `read_to_us` in `tarn/src/backlog/reading.rs` never falls during a merge, and nothing bounds how many messages lie before it. An offer is the third highest of 15 times, so three wrong dates among them can raise it to the clock.
`has_ended` then waits for a cut that never comes. A stop's patience counts only while a partition has nothing to read.

**The likely fix.** Bound what a stop reads, and warn as for a partition that cannot be read.

**Test.** None yet, since it needs input that has waited for a second. Send such a backlog before the workers start, wait for the first answers, stop the job, and count its output.
