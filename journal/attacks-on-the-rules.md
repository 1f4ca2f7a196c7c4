# Attacks on early frames, local finality, the scheduler and the sink

These changed together, and each had been checked only by its author. So a second reader looked for holes, on paper and then in the simulator. None was found. No attack here ran against real processes or Kafka.

## Early frames

The aim was to leave a consumer's step alive without the step that made its frame, since one failure would then [become a rollback](early-frames.md).

| attack | why it fails |
| --- | --- |
| A second standby is listed for only one of the two tasks, while a debt is open | It is promotable only after a cut of the new epoch. That cut makes the debt's step final, and the tasks' lists now differ, so no new debt arises |
| A move drops the standby that holds the producer's step | Moves end only as such a cut completes |
| One of the two is traded or handed over, and the other stays | No frame is early once the move is planned, and the move waits for a cut. The frontier then pays the debts of the one that stays |
| With two standbys, the two tasks are promoted on different ones | The consumer's step was sent only once both had the producer's |
| A successor sends inherited steps to its last standby before their frames are made again, so they name no debt | The same |
| In a chain of three, the middle's step is on the standby, but the first's is not | A task's safe end stops at its own first debt, and a standby takes the three logs in order |
| `tolerate` 0 | Under global finality every step is safe at once. Under local finality a debt waits for the ledger alone |

A new scenario restarts or drains a primary's or a standby's worker. At each assignment and each epoch's first cut that follows, it loses one task's steps to one standby or to all, and then kills that task's worker.
It ran with 60 seeds for each story, at `tolerate` 1 and 2, a third of them under local finality. In 5,427 of the kills frames had just left early. No run rolled back.
It would have shown a hole: one of its stories fails in 15 seeds of 20 without `StepsInOrder`, and in as many without `DebtsFirst`. Two more scenarios hold the chain of three and a handover at `tolerate` 0.

## Local finality

**A sink must wait for its debts.** No run had needed that, because a worker's writes are confirmed in order. But a full write takes the same amount from each log. So after an outage of the ledger, a short log gets ahead of a long one.
A source with two sinks has about twice as many steps as either. Without the clause a sink commits, the worker dies, and the rollback stops the job. That shows in nine seeds of ten, and with the clause all ten pass.
A first try had one sink, and failed to show it, since the two logs grew at the same pace.

**The corners that seeds seldom reach.** `improvise` draws stories from the same faults as the scripted scenarios, on a job in which each role has its own host.

| without | the nemesis's seeds that fail, from [the earlier count](local-finality.md#evidence) | these stories that fail |
| --- | --- | --- |
| `ConsumersCheckFirst` | 0 of 5,000 | 2 of 756 |
| `OwnerAfterSeal` | 1 of 5,000 | 3 of 622 |
| `ConsumersSealFirst` | 2 of 5,000 | 6 of 583 |

With every clause, 12,904 stories passed. Most drew their job too: tasks that share workers, a diamond, `tolerate` 0 to 2, event time, small writes, and the default Kafka sink's writer. The suite keeps 20 stories on the plain job.
They never make the ledger lose entries, so `SinkSeal` still rests on its one scenario.

**Slices that bear the whole commit's tick** (on paper; the simulator does not slice). A sink that dies after one slice has stored a higher tick than its frames needed, which only raises a rollback's target.
Under global finality that tick is the frontier, so all below it is final. Under local finality the target is only a bound, and the sink's step of that tick was in the ledger before the first slice, so `SinkSeal` finds its seal.
Each slice has its own count, so no bookmark counts a frame that is unwritten.

## The scheduler

| attack | why it fails |
| --- | --- |
| A job that is always late starves a chore | No share is ever zero, and each floor doubles until it is half a core |
| A checkpoint is put off again and again | It waits a quarter of its interval at most, counted from the last one that completed |
| Each trade voids a slow checkpoint | Uploads outlive trades. One that is given up hands its pace to the next |
| A stop waits behind paced work | Shares have no limit once the job is stopping, and work that waits looks at its share every 10 ms |
| Trades keep a new standby from being listed | A task with a joining standby is not shed, other tasks' copies outlive the epoch, and listing comes before shedding |
| Shedding goes by work and `overwork.rs` by counts, so each undoes the other | Nothing rules that out for a while. But a worker is an heir for only 140 silences, and trades do not renew that |

Sixteen seeds ran a job that always says that it is late, with uneven tasks, for 100 s after a kill. Some also had a restart, a second kill or a starved worker. Every 25 s had 11 to 13 checkpoints, at an interval of 2 s.
A run had at most 12 rounds of trades and handovers, and none in its last 25 s. Each job was protected again, and then stopped. One such run is now a scenario.

## The Kafka connector, by reading

| attack | why it fails |
| --- | --- |
| The writer lost a condition when it became `Appender` | Compared with 9043e4ce, a batch still needs its listing and its wire in a confirmed bookmark, and a floor still stays behind a batch in flight |
| Several answers are taken before any request is made, so a bookmark's receipts and listings disagree | The bookmark is decided and encoded after the last of those answers, with no wait between |
| A task writes one ledger group and reads another | Groups are formed only when the record has no tasks: in a new, imported or reshaped job, none of which needs the ledger. Takeovers, rollbacks and code that replays keep them |
| An upgrade forms new groups and fails, and the old code comes back | That is another reshaping from the same stopping point, and neither has taken a step |
| An output gains partitions while frames are half written, so a message is skipped or repeated in its new partition | Only a reshaping widens an output, when all is committed. A replay or a waiver outside one keeps the count |
| Two leaders of one upgrade find different counts | The first pin of a generation counts, and no sink opens without it |
| An upgrade widens an output and goes back | The next generation copies the wider pin. So keys move though the upgrade failed, but nothing was written in between |
| An output is also an input | Readers do not use a pin's count |

## protocol-11 stayed open

[It](bugs/protocol-11-replay-after-a-lost-frontier.md) has no small mend. Putting the frontier on a standby's steps is not enough, since a primary may acknowledge under a later frontier and then send no more steps.
And a frontier that comes from peers would also let sinks commit, which is a large risk to take for a brief excess of memory. The later fix puts it on every letter, and keeps it from sinks.
