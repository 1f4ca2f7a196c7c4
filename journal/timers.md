# Timers that cross to a standby once

**The problem.** Kestrel sets a one-second timer on every quiet terminal, so a task may hold hundreds of thousands.
A cut is taken five times a second. Timers in the memo would each be sent five times, and a timer of an hour 18,000
times. This was worked out beforehand; only the design below was built.

| option | why not |
| --- | --- |
| All timers in the memo | A cut's size follows the number that exist, not the number that changed |
| A row for each timer, or a list in its key's row | A restore would have to scan state to learn what is due |
| Immutable chunks and one "fired through" mark | If the clock steps back, a new timer can fall below the mark, and a standby would take it for fired |

**The choice.** Timers are appended to a *run*, a byte string in firing order that is closed at 32 KiB or at a cut.
A closed run is written to one row, once. How far it has fired is a second, tiny row, so there is no global mark. Run
numbers are reused, and the memo holds just two counters. A timer that is due before the open run's last goes to a
heap, which the next cut sorts into runs. With a fixed delay that never happens, and a timer costs an append of 17
bytes plus its key.

Runs depend on when cuts fell, so nothing may depend on runs: the order of firing is `(due time, serial number)` alone.
A property test compares it with a sorted list under random cuts and crashes. A step fires 16,384 timers at most, plus
one for each of its records, which is the same number in a replay.

The rows need no key prefix. They use a slot that no stage is given, so a job's key that equals one of theirs does no
harm, and a job's keys stay exactly the bytes that they are routed by.

**Measured.** With 100,000 timers set, a cut after 100 of them have fired is under 500 bytes, which a test holds it to.
Kestrel's `terminal` stage, with its timers, state and shuffle, takes about 410 ns a payment on a shared 32-core Xeon
VM, against about 340 ns for the merchant's two stages, which have no timers and fewer keys.

**Limits.** A primary keeps its timers in memory as well, but after a takeover reads a page of 256 runs only when that is due. They count against the
state's budget, but the cache gives up only half of its room to them: with none left, the job would all but stop. A timer
cannot be cancelled.

**Expiry** of collections and of a join's buckets runs on the same timers. At first one timer cleared its whole collection,
however large. Now a step removes 1,024 entries, and two more for each that it wrote, so removal cannot fall behind. A
record that opens a collection still waits for all that has expired in it to go, since its length must be right.

## A cut that slowed with the job's age

**The problem.** Every cut that followed a new timer made a run, and every cut walked all runs twice. So the cost grew by five runs a second however
low the rate was. No soak showed it, since Kestrel's timers last a second. In an earlier trial, a cut with nothing new took 0.6 to 1.3 ms after
an hour of long timers, 50 to 65 ms after a day, and 308 to 407 ms after a week, which is more than the cut interval.

**The choice.** Runs that are new or have fired are kept apart from the rest, and a cut visits only those. The byte count and each page's first turn
are kept as they change. That alone would leave three million rows after a week, and a memo of 12,000 pages, so small runs are merged too.

| when to merge | why not, or why |
| --- | --- |
| Append to the last run at each cut | A timer would cross to the standbys up to a thousand times |
| As soon as a few runs have like sizes | Every timer of a quiet job would be written several times, also one that lasts seconds |
| The smallest, once 2,048 have under 4 KiB left | A timer of under seven minutes is still written once, and a longer one again when it is merged. **Built** |

The first two were not built. Merging makes strays of the timers, and the cut sorts strays into runs as it always did. Rows keep their layout. A memo of stored format 19 is known by
its length, and cuts then read two of its pages each until all have been merged. The lowest free number is used first, so that the memo shrinks when timers do.

**Measured** on a crowded 32-core VM, one run each. One timer of a week is set for each cut, and a row's time includes setting, firing and the state's own cut
(`the_cost_of_a_cut_over_two_weeks_with_a_timer_of_one_week_in_each`):

| age | a cut | sent for each | runs | memo |
| --- | --- | --- | --- | --- |
| 1 hour | 2.9 µs | 87 B | 2,080 | 84 B |
| 1 day | 4.4 µs | 90 B | 2,888 | 123 B |
| 1 week, with 3,024,000 timers | 7.0 µs | 90 B | 7,951 | 340 B |
| 2 weeks | 7.1 µs | 110 B | 7,952 | 361 B |

What is left grows with the timers that are pending, and stops when they do.

A real job with a cut every few milliseconds was run twice for 62,000 cuts, on the same VM with a load of 50 to 80. In the first run a worker's CPU for each cut went from 0.99 ms down to 0.63 and up to 1.09,
which fails the trial's bar of 1.5 times the lowest. The second was profiled. It varied between 0.76 and 1.41 ms with no trend, and timers took 0.8% of the samples early and 0.9% at the end.
A third run of 84,000 cuts, on cores of its own, varied between 0.55 and 1.06 ms, began at 0.92 and ended at 0.70, which meets the bar.

**Does anything else age?** A Python test run took three weeks of job time, with a record, two table changes and a cut every 20 s. It had timers of both kinds, a list with a time to live,
sliding and session windows, an interval join, `rolling`, a table and broadcast state, over new keys and returning ones. Nothing is kept for more than three days.

| day | a step, 72ae7e51 | now | a cut, 72ae7e51 | now | rows, 72ae7e51 | now |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 91 µs | 112 µs | 126 µs | 62 µs | 54,318 | 48,535 |
| 3 | 184 µs | 107 µs | 747 µs | 40 µs | 123,635 | 89,756 |
| 7 | 183 µs | 158 µs | 853 µs | 56 µs | 126,132 | 89,848 |
| 21 | 146 µs | 140 µs | 600 µs | 51 µs | 126,060 | 90,056 |

The steps' times vary with the machine's load by more than they differ. Nothing else grew. By reading, `reorder` keeps a row for every key that it has seen, which it must.

**Limit.** Small runs in pages that a takeover has not read yet are not merged until they are due, so each takeover can add eight pages to the memo for that long.
