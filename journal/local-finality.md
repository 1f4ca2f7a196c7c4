# Local finality

## The problem

Under [the design's rules](../docs/design.md#the-rules), output waits for the frontier, and the frontier waits for every worker. Earlier trials on 20 machines traced 108 payments across a silent machine, and all 108 waited for it.
Among 1,000 machines, one stalls for 100 ms about three times a second. Yet a payment touches only about eleven of them.

With `--finality local`, output commits once the steps that led to it are durable. The frontier remains, for cuts, acknowledgements and watermarks.

## The rules

A step is *safe* when it and all earlier steps of its task are in the ledger and on every listed standby, and it has no [debt](early-frames.md). Rules 1, 3, 5 to 8, 11 and 13 are unchanged. The others are amended as follows.
Each clause has the name of the simulator's safeguard that takes it away.

**Rule 2.** A frame leaves its worker only once its step is in the ledger, as well as carried or on the standbys (`FrameAfterLedger`). A worker writes the ledger [as soon as its last write is confirmed](default-finality.md).

**Rule 4.** A sink also commits the frames of its safe steps (`CommitAfterLedger`, `CommitAfterStandbys`, `DebtsFirst`). With them it stores its last frame's tick, if that is above the frontier (`CommitTick`).
As before, it commits nothing after a rollback until every task has replayed, and nothing of an epoch in which the record forbids any tick to be final.

**Rule 9.** The target is found as before, but it is only a bound. A task replays its ledger through the target *as far as its frames come*. A producer that has replayed its log tells a waiting consumer how many frames that made.
The consumer ends its own log before the first step that needs more, and seals it there (`DropOrphans`).

**Rule 10.** After a takeover, a seal goes through three stages, which a task tells its producers in its acknowledgements.

1. *Withheld.* Neither the ledger nor a standby gets the seal until the task has passed rule 8's check (`CheckBeforeSeal`), and every consumer's seal is past this stage (`ConsumersCheckFirst`). Inherited steps are written at once.
2. *Shared.* Once the seal is in the ledger and on the standbys, the task reads the control store.
3. *Established,* if the control store still names the task (`OwnerAfterSeal`). The task takes no live step until its own seal and its consumers' are established (`ConsumersSealFirst`).

In a rollback, a task shares its seal when its replay is over. The end of the restore establishes all seals at once: it is stored after every task has reported, and no live step comes before it.

A seal also names the incarnation that chose the step before it. A reader starts from the newest seal, follows those names back, and leaves out every incarnation that they pass over (`SealChain`).

**Rule 12.** A short log is a loss only if it lacks a step of the last complete cut, or a frame that a sink has committed. A sink's log must also reach the incarnation that made the sink's last commit (`SinkSeal`).

## The argument

Call a step *needed* if committed output came from it, through frames or through the order of a log.

1. **Every needed step is in the ledger before the commit, and at or below the stored tick.** The sink's own steps are safe. A frame that they read had left its worker, so its step was in the ledger, or else it was early and its debt is paid.
   The same holds for that step's frames in turn. By rule 1 none of these has a higher tick. A watermark adds nothing, since it speaks only of final steps.
2. **A rollback finds them all.** It fences every sink before it stores the target, and tasks read the ledger only after that. So a needed step is neither missing nor above the target, and nor are the steps that made its frames. It is never dropped as an orphan.
3. **No takeover's seal hides one.** A sink's needed steps are on every standby, so its successor inherits them. Assume that each consumer's log has all its needed steps. Then the consumer's answer asks for their frames, and a producer
   that passes rule 8's check has the steps that made those. A seal is shared only when this has held all the way from the sinks. A takeover that fails writes no seal, and the rollback finds the steps that it lacked.
4. **No late seal hides one.** A seal may land long after its incarnation was replaced, in the middle of a longer log that a rollback has inherited since. Nothing is committed until that rollback's own seals are in the ledger, and those pass over the late one.
5. **A replayed step is offered the frames that it read.** Two frames have the same number only if a seal lies between their makers. The later frame is made only after the producer's and the consumer's seals were established, and so were in the ledger before any rollback began.
   So if any reader can see the later frame's step, or a step that read it, every reader sees both seals. Those hide the earlier frame's step, and the steps that read that. Otherwise only the earlier frame exists, or neither.

A zombie cannot commit beyond its successor. After a takeover, the standby that it waits for has stopped answering. After a rollback it is fenced, and rule 4's check of the owner stops it from opening again.

## What else it touches

| subject | answer |
| --- | --- |
| Carried decisions | They stay. A carried step is in the ledger but not on the standby, so a takeover can lose it while output stands on it. That takes more than f failures, and is why seals are withheld. Carrying also keeps a silent *standby* from delaying any but a sink |
| Inherited steps | A successor writes them again under their own incarnation, and replays frames only once the ledger has confirmed that. A zombie could have written the same bytes, so this is no new risk |
| Trades and handovers | They are takeovers, and pay for the stages too |
| Stops and upgrades | A stopping point is a cut, and is unchanged. The rule is a part of the plan, so only a stopped job can change it, and no ledger is read by another rule than it was written by. The simulator's upgrades change it both ways |
| A failed job, waivers, `tarn recover` | The target still says how far a replay must go. A remedy may choose afresh whatever lies above it, and a waiver reads no ledger |
| `tarn state` | It shows a complete cut. The target is no lower, and an orphan at or below that cut stops the job |
| Watermarks | They still follow the frontier, so windows of event time wait for the slowest worker. A step below the target heard its watermark before the target's tick was issued, so the steps behind that watermark were in the ledger before any read |
| Claims | Sinks check them as before. The read after a seal does not, so a job that runs on beside a copy of its control store could make the copy's rollback stop with a replay that differs. It cannot make wrong output |
| PostgreSQL, both Kafka sinks, the embedded log | Unchanged. Each stores a count and a tick, and none asks what kind of tick that is |
| `tolerate` 0 | Safe means in the ledger. Every failure is a rollback |
| `tolerate` 2 | A successor's log is never longer than that of the successor before it, which had asked the same fellows. So only rollbacks make the late seals of point 4 |
| No leader | Output goes on until the logs or the sent frames fill their limits |
| A ledger that loses entries | A sink finds that its log is short, or lacks its seal. Elsewhere, another history makes frames that fail their consumers' checksums |

## The holes of an earlier design

An earlier design gave the standbys no decisions, read the ledger in every takeover, and rebuilt lost tasks alone. A model of it showed these holes.

| hole | here |
| --- | --- |
| A read from a deposed broker misses confirmed steps | Only a rollback reads, up to a probe, as before |
| A new standby lacks older frames; a large rebuild stops the job; a false alarm starts one; frames cost disk and links | No task is rebuilt alone, and standbys keep no frames |
| A zombie sink opens again | Rule 4 still checks the owner after every open |
| A seal that is still needed is dropped | Seals stay in the ledger. One is trimmed only behind a checkpoint, whose cut names the incarnation that it ends with |
| A part names a pruned file; rule 11 after a rebuild; a floor passes a batch | Checkpoints, returning copies and sinks are unchanged |
| Reshaping cannot tell the old job's count | The stored tick has the epoch |
| A takeover waits for Kafka and etcd once for each vertex | Only the word of the checks passes from task to task. All seals are then written, and the control store read, at about the same time |
| Two recovering neighbours wait for each other | Replays need no seal, and every wait for a seal points towards the sinks |
| Every hop pays for a write, and small jobs gain nothing | It does pay. See the figures |

## Options

| option | outcome |
| --- | --- |
| No target: replay all that the ledger has | The first plan. A job that is wholly cut off can raise watermarks while the ledger is read, and a consumer would replay a step that no producer's log explains. A remedy would also have to reproduce steps that nobody saw |
| Read the ledger one vertex at a time, from the sinks back | No orphans, but five scans in a row, and a task that is restored again breaks the order. An early frame's two steps can also land apart |
| Write all inherited steps again under the new incarnation | It answers late seals, but rewrites the whole ledger in every rollback. A name in the seal costs no bytes |
| Let frames go before the ledger answers, and send word of safety after them | One write on a record's way instead of four. But a worker that falls silent leaves unsafe frames with all its consumers, and so holds up everybody again |
| Wait for the frontier after a takeover, in place of the last stage | One line. But recovery would wait for the slowest worker, and the argument would rest on when a tick was issued |
| One write in flight instead of four (c07874a5) | No difference beyond the noise: a median of 25, 25 and 45 ms on 8 workers, and 60 to 65 on 32 |

A wrong guess: that a producer's own check is enough. If three neighbours die, the middle's successor has lost the steps that needed the producer's, and answers that it needs nothing. The producer passes, and hides steps on which the sink has committed.

## Evidence

Each clause was taken away in turn. Nearly every failure is a job that stops for a loss that did not happen.

| without | seeds of 5,000 that fail | a scenario too |
| --- | --- | --- |
| `FrameAfterLedger` | 265 | yes |
| `CommitAfterLedger` | 375 | |
| `CommitAfterStandbys` | 660, six with wrong output | |
| `CommitTick` | 2,195 | |
| `DropOrphans` | 19 | yes |
| `CheckBeforeSeal` | 8 | yes |
| `ConsumersCheckFirst` | 0 | yes |
| `OwnerAfterSeal` | 1 | yes |
| `ConsumersSealFirst` | 2 | yes |
| `SealChain` | 75 | yes |
| `SinkSeal` | 0 | yes, with wrong output |

The usual faults caught only five of these in 2,500 seeds. So local runs have a plot of their own, `nemesis/ledger_races.rs`. Even so the seeds seldom reach four of the corners, and a clean run says little about their like.

No seed needs a sink to wait for its debts, since a worker's writes are confirmed in order. [A later review](attacks-on-the-rules.md) wrote a scenario that does, and stories that reach three of those corners more often.

About 430,000 seeds have run under local finality, over several commits, and 49,000 of them before that plot was written. One failed, by [a limit on memory](bugs/protocol-11-replay-after-a-lost-frontier.md) that global finality can pass too.

## Figures

In the simulator, one silent worker of 32 delays every record of a chain of four vertices under global finality. Under local finality it delays 22%, or 15% if decisions are carried.

These are three runs of 373d9b8d with Kestrel, on one EPYC machine of 32 cores. The two rules ran side by side, each on its own half and with one unreplicated broker. Every verdict was right.

| 40,000 payments a second, unless saturated | global | local |
| --- | --- | --- |
| 32 workers, `stalls`: payments that wait for a paused worker | 100% each time | 27.5, 27.6, 27.2% |
| 32 workers: median wait, ms | 73, 72, 75 | 60, 60, 61 |
| 32 workers: p99, ms | 114, 113, 117 | 99, 98, 104 |
| 32 workers: cores | 6.3, 6.5, 6.8 | 6.0, 6.4, 6.3 |
| 8 workers: median wait, ms | 27, 28, 30 | 25, 27, 29 |
| 8 workers: p99, ms | 55, 55, 58 | 61, 59, 68 |
| 8 workers: cores | 2.69, 2.85, 3.00 | 2.79, 3.01, 3.07 |
| 8 workers, saturated: thousands a second | 772, 833, 773 | 802, 756, 839 |
| 8 workers: worst wait over four kills, ms | 217, 238, 299 | 320, 288, 307 |

The broker's CPU was not counted, and a write to it is far quicker than a replicated one. In an earlier trial on separate machines, where a write took 11 to 14 ms, local finality gave a median of 195 ms against 156 to 221.

## Why it was off

[Wide jobs now have it by default](default-finality.md). This is why none did at first.

On separate machines, where each shuffle pays for a replicated write, it [tied with the frontier on 20 and won on 200](the-target.md#which-finality). It was to become the default for large jobs if a million seeds passed. **They did not.**
Five of 320,000 failed, and two of another 189,000. In each the job was slow or stuck, and none had wrong output. Seed 2405166 fails under global finality too: a task's only copy is cut off from the other workers, and the leader evicts those by turns.
Seven such seeds are pinned and now pass, since protocol-14, protocol-15 and protocol-16 were fixed. The million have not been run again.

The choice by size is built in `d99ce77a`, which is not in this release. It takes local finality for a job on Kafka with a parallelism of 256 or more, unless the setting is given. The runs had 60 and 512, so 256 is a guess.

| choose by | verdict |
| --- | --- |
| The members that have joined | The rule is a part of the plan, and a ledger must be read by the rule that wrote it. A job that grew would have to stop itself |
| `--workers` | Operators raise it one process at a time. The first process above the limit would have another plan, and be refused |
| `--workers` at the first start, kept in the control store | Every process would read the store before it knew its own plan, and the same command line would mean two things |
| **Parallelism** | Built. It changes only at a stopping point, as finality must. A job of an earlier release is taken over only at one too, so no migration is needed |
