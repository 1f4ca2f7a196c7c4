# record-303: after a recovery, records passed their keys' overdue timers

**Found by** the check of clients' requests at 3acd9cf2. dd40b911 has it too.

**Showed.** A job was killed, and started again once 4,000 timers were overdue. Up to 973 records saw state that their keys' timers should have cleared up to 7 s before.

**Cause.** A step fires only so many timers, so late ones get steps of their own. But after a step that took no input, input always had the next turn, however long ago that step was.

**Fix.** Input has that turn only if the timers have waited less than 100 ms, or less than twice as long as they had for that step. A step that fires the most timers that any may now also counts as having left some.

**What is left.** Frames that are on their way during a stop or a savepoint still pass late timers, since those would keep the job from coming to rest. By reading the code, so do records after the second of two stalls that have a single step between them.

**Cost.** After a stall, records wait for the overdue timers, as they did after most stalls.

**Tests** are in `crates/tarn-runtime/src/worker/task/precedence.rs`.
