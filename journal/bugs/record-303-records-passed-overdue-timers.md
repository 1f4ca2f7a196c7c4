# record-303: after a recovery, records passed their keys' overdue timers

**Found by** the check of clients' requests at 3acd9cf2. dd40b911 has it too.

**Showed.** A job was killed, and started again once 4,000 timers were overdue. Up to 973 records saw state that their keys' timers should have cleared up to 7 s before.

**Cause.** A step fires only so many timers, so late ones get steps of their own. But after a step that took no input, input always had the next turn, however long ago that step was.

**Fix.** Input has that turn only if the timers have waited less than 100 ms, or less than twice as long as they had for that step. A step that fires the most timers that any may now also counts as having left some.

**In a stop** it showed with no stall at all. While the stop waited for a slow lookup, 200 timers fell due, and the answered record found state that should have been cleared 2 s before.
A step for answers fired no timers, and one for frames only eight, which is the budget after a lull.
Now frames and answers wait for late timers in a stop or a savepoint too, and answers do so at any time. A wait of a second counts as a stall even if the step before followed one.

**Three ways were left,** and each kept something else from never ending.

| a record passes timers | or else |
| --- | --- |
| If it is an answer, and a timer before a lookup of its task is due too | Timers and calls could cause each other, and [the job would never stop](operators-11-stop-never-ends.md) |
| That fell due after it began to wait in a stop, in a task whose timers never run out | A job that has too many timers could not be stopped and rescaled |
| After five stalls in a row with single steps between them, or after two of under a second | A worker whose rounds are all slow would take no input. To fire all that are due in that step would leave its length and its frames unbounded |

**All three have ended,** since no choice of steps has to keep that order any more. A stage [fires the overdue timers of a record's own key](../overdue-timers.md) before it takes the record. The rules above now only keep other keys' timers punctual, and steps short.

**Cost.** After a stall, records wait for the overdue timers. So does a stop or a savepoint, if records are on their way to such a task. Where every round takes over a second, input has each fifth one.

**Tests** are in `crates/tarn/tests/jobs/overdue.rs`, `crates/tarn-worker/src/task/precedence.rs` and `python/tests/test_stopping_timers.py`.
