# console-21 to console-26: more that the status and the console got wrong

**Found by** the test of the console at 519d9e4a.

| id | showed | cause | fix |
| --- | --- | --- | --- |
| 21 | A lag of 96 s was 0 ms after a restart or an upgrade | Nothing that outlives the processes had the backlog's age | [Each cut stores it](../lag.md#across-a-restart) |
| 22, 23 | Integers as text, 3 as `1.5e-323`, `true` as `01` | The type was guessed from the message's bytes | [The sink picks the stored key](../spelling-keys.md) |
| 24 | No state for the card 4000, and its erasure missed | One reading of the text was chosen unseen | [The one that has state](../spelling-keys.md#from-text-to-a-key) |
| 25 | A key with 70% of the records had 19 to 25%, with the advice to add workers | Every task was behind, and the vertex's queue was shared evenly among those | Producers count the bytes that they make for each task |
| 26 | The watermark went back an hour | The step's watermark was shown, which does go back when an idle partition wakes. No stage judges by that | Each stage shows the latest that it has had |

**25.** Giving each task its own queue would not have been enough. Most of a queue waits at its producers, and a queue that has stopped growing says nothing of today's shares. Sampling keys at the producers would lose any key that is
hot only within its task. So a key's share of its task is still sampled there, and the task's share of the vertex comes from one addition for each frame. A worker names 32 tasks of a vertex, and gives a mean for the rest.

**26.** A high mark in each task does not mend a source, whose watermark is that of whichever tasks are awake, and it is lost in a takeover. Windows, joins and sorts keep theirs in their memos. So the leader raises each stage to the stages that it feeds,
but never beyond its own partitions. A high mark at the leader was the other way, but it would be lost with the leader.

| lesser fault | fix |
| --- | --- |
| None of 3 dead letters among 300 records was shown | They are sampled and listed apart |
| A hidden tab's title stayed "running" | It asks every 5 s |
| A Python key of the wrong type was "keyed by `Vec<u8>`" | The error has the hint |
| After a restart, no tasks and no lag "as of" an earlier time | The page keeps the last leader's figures, and draws a dash for what is not known |
| "No bottleneck" beside a lag of 83 s | It says that only when every task has reported and no input has waited 2 s |
| "No answer" stayed; a wrong token got advice about flags | The first goes when the job runs again, and the page has its own words for the second |
| A tap froze the output | It goes by the pointer's entering and leaving, since `:hover` stays after a touch |
| The demo's console went after 27 s | It waited only if its input was a terminal. Its output now counts too, and otherwise it says how to keep the console |

**Tests.** `python/tests/test_figures.py` and `test_spelling.py`, `crates/tarn-cli/tests/cli/spelling.rs`, the simulator's `lag` scenarios, and `bench/tests/watching/troubles.rs`.
