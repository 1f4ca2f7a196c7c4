# A key's overdue timers, before its record

**The problem.** A step fires only so many timers, so that it stays short. Its records then [passed the rest](bugs/record-303-records-passed-overdue-timers.md), and saw state that a timer should have cleared.
Steps for timers alone made that rare. But three cases were left, in each of which the timers could not all come first without starving input, or a stop.

| option | outcome |
| --- | --- |
| Call a timer a lower bound, as Flink does | The answer depends on the load, and each job must compare due times by hand |
| More rules for the choice of a step | Tried three times. Some input must pass *some* timers, or it never has a turn |
| Fire all that are due in a step with records | The step's length and its frames have no bound |
| **Fire the overdue timers of the records' own keys** | Chosen. A record can only see its own key's state, so no others matter |

The stage notes at the start of a step whether it has run out of room with timers still due (`operators/stateful/overdue.rs`). Only then does each record look for its key's. That goes by the step's logged clock and limit, so a replay repeats it.
What such a timer gives has the record's place in the step. If the record then becomes a dead letter, the timer's work stands.

A key's chain is followed to the step's clock. Over 4,194,304 timers stop the job, as between sorted records. A timer that keeps setting others for the present or the past is left after 64 of them.

A timer that is due as it is set notes its key, and that key's next record in the step fires it in the same way. Before that, a lock with a timer of no delay was open for two records in two steps, and shut for the second of two in one step.
An ordinary record pays one more test, of an empty set.

**A chain of more than 64 is still passed,** and that has no cure but a choice. A timer that always sets another with no delay has no last link, and no engine can tell it from a long chain by looking.
To follow chains to the limit of 4,194,304 would fail every job that polls in that way, and `a_record_is_not_kept_waiting_by_a_timer_that_always_sets_another_in_the_past_or_for_now` has two such jobs.
No timer fires while a table that an upgrade has added is loading, since its output would meet an empty table.

## Finding a key's timers

Timers are stored in the order of their times, and nothing finds one by its key.

| option | cost |
| --- | --- |
| Keep every timer in an index by key | Paid by every timer of every job. Not built |
| Scan the overdue timers in each step that has records | Where one stage's timers feed another's, every step of a backlog has records, so the whole is quadratic. Not built |
| Copy the overdue timers into an ordered set, at the first record that needs it | With a million overdue: 360 to 580 ms for that step, and 2.5 to 2.9 µs a timer until all have fired |
| **Copy them as bytes, sort their keys' hashes, and put only the keys that are asked for into the set** | 61 to 106 ms, and 0.8 to 1.0 µs. With 10,000 overdue: 0.7 to 1.1 ms, and 0.16 to 0.28 µs |

Those are CPU times of the timers alone, with a stand-in for the state, on a crowded machine. They are for the worst case, in which each step of 1,024 timers also has 100 records. After an ordinary stall timers have their own steps, and no index is made.
A timer that is taken out of turn stays in its run and is skipped there, and the next cut rewrites the runs that have any. So nothing that is stored has changed.

**An ordinary step** pays one test for each record, and one for each timer that is set. Setting and firing a timer took 194 instructions against 212 before, if called from a function that is not inlined, as in the engine. Called from a loop it took 186 against 162.
Both differences come of what the compiler chose to inline. No whole job was timed.

## The clock in a stop

The first version made a stop endless. Fifty keys had timers at a fixed rate that took one and a half times their period, and 200,000 records were sent. Each step caught its keys up to its clock, which took longer than the step before, so the next had more to do.
That job had stopped in 5.6 s, with records passing timers. Now it had not stopped after 60 s.

So once input has waited for timers in a stop and must still pass some, the task's clock stands until no more input waits (`tarn-worker/src/task/precedence.rs`). The records are taken at one instant, and each key catches up once. That job then stopped in 15.7 s, with stages that were not optimised.
To hold the clock from the start of any wait would be simpler, but would give a stale time to jobs that are not overloaded. To hold it until the stop has ended would let a late answer pass timers that are overdue by the real clock.

**What is left.** Outside a stop, such timers starve their task's input as before. Records that do not wait, which are those of an earlier stage's timers, and answers while a timer before their lookup is due, make that task's steps ever longer.
With 24 keys whose timers took 1.44 times their period, and an earlier stage that gave each key a record every 200 ms, steps took 0.9 s after 25 s. The earlier stage's timers had given 160 records, and none had passed a timer.
519d9e4a gave 2,970 in steps of 10 ms, of which 2,898 passed one. A stop took 2.1 s against 1.4 s. The budget falls to one timer a step, so a step is as long as one key's chain.
The same records can meet the limit of 4,194,304 after an outage, as they would with a timer every 10 ms and a job that was down for 12 hours. That is by reading the code.
A cure would have the earlier stage wait while the later one catches up with a clock that stands. It is not built, since `cx.now()` would be stale in every backlog of timers.

**Tests.** `crates/tarn/tests/jobs/overdue.rs`, the model in `operators/timers/tests.rs`, `python/tests/test_overdue_timers.py` and `python/tests/test_stopping_timers.py`. The growth of steps has an expected failure in `python/tests/test_known_issues_timers.py`: one step fires a whole backlog of 40,000 timers, against 16,384 if nothing feeds the stage.

## Details of the behaviour

After a restart, overdue timers that feed another stage with timers wait until the watermark is back where it was.
