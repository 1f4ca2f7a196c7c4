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

**Limits.** A primary keeps all of its timers in memory as well, and reads them all at a takeover. They count against the
state's budget, but the cache gives up only half of its room to them: with none left, the job would all but stop. A timer
cannot be cancelled.

**Expiry** of collections and of a join's buckets runs on the same timers. At first one timer cleared its whole collection,
however large. Now a step removes 1,024 entries, and two more for each that it wrote, so removal cannot fall behind. A
record that opens a collection still waits for all that has expired in it to go, since its length must be right.
