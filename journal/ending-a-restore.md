# A rollback or an upgrade always ends

## The problem

A rollback has no standbys, so any death during one began the whole job's restore and replay again. And it dealt primaries to every worker that answered, also to a host that was on probation.
So one host whose workers lived for less than a restore takes kept the job from ever running. After 15 rollbacks the job failed, and stayed failed when the host had gone.

Six workers with one broker on four cores of a busy machine, with 500 inputs a second. One host's worker is killed and restarted all the time. Each cell is one run, and gives the time until output came.

| | the host lives for | 72ae7e51 | now | either, with six sound hosts |
| --- | --- | --- | --- | --- |
| A rollback that replays 8 million keys | 5 s | 2.3 s, since the replay is shorter than a life | 2.6 s | 2.1 to 2.4 s |
| The same | 1.5 s | 15 rollbacks, **failed** | 2.5 s, one rollback | |
| An upgrade from 5 to 6 tasks, 3 million keys | 4 s | 55 s, 13 rollbacks | 7.9 s, no rollback | 3.1 to 3.9 s |
| The same | 1.5 s | 15 rollbacks, **failed** | 5.9 s, no rollback | |

Earlier trials on slower cores had failed the job with lives of 5 and 4 s. They also showed a second fault. A rollback preferred a local copy without limit, so a worker that survived several
rollbacks gathered 18 to 25 of 36 primaries. It was then evicted as far too slow, and the next kill, a second later, rolled the job back.

## What was built

1. **Only the lost tasks are restored again** (`failover/restoring.rs`). They go to the members that remain. The restarted worker joins when the restore is over.
2. **A host that has lately failed twice more than the rest is given no task** in a rollback or a reshaping, if the others' disks have room. It stays a member, so its further deaths are counted, and cost only an epoch.
   Its probation stands still while the job is restoring, and its failures are not forgotten until the job is protected.
3. **Deaths on one host do not add up to a failure** while the job has another host (`crash_loops/rollbacks.rs`). If a task is the cause, it moves, and the deaths that follow it are counted.
4. **A local copy is preferred up to twice a fair share**, of each vertex and of the whole job. Beyond that, a task is downloaded elsewhere.
5. **A worker that is merely busy trades places with its standbys** (`placement/overwork.rs`). That is one which loses most of its time, yet uses twice the average and has two primaries more than some standby of its tasks.
   It is evicted only if it is still far too slow afterwards.

Each part was taken away in turn in the simulator, whose nemesis now has a host that flaps through a restore (about 5% of seeds). Of 3,000 seeds, 86 fail without both 1 and 2, 8 without 2 alone, and none without 1 alone.
So keeping the host out is what makes a restore end. Restoring only what was lost saves the work of the others, and matters most where a restore is so long, or a cluster so large, that different hosts die in it.

The whole job still rolls back in these cases:

- The sinks are not fenced yet, so nothing has been restored.
- Half as many new workers are waiting as members remain, or the members' disks have no room.
- One task is lost for the third time. It may be what ends its workers, and only rollbacks count towards failing the job.
- A producer has dropped frames that the lost task needs, because its archive was full.
- The restore is over, and a task dies before it has a standby. That includes the first checkpoint of an upgrade. Part 2 bounds how often one host can do this.

## Why it is safe

The record says that the job *is restoring* from a rollback until every task has reported in one epoch. No field was needed: `none_final_from` names the rollback's own epoch.
Meanwhile **no task takes a live step and no tick becomes final.** So nothing is committed, no cut is recorded and no standby exists. Only a compare-and-swap ends this state, and a task is restored again only by a swap of a record
that is still in it. So a leader cannot be wrong about it, however late its reports are.

- **Rule 9.** The checkpoint and the target stay as they are. Nothing has been committed since the sinks were fenced, so the target still covers all that a reader has seen. Every task's state is
  a function of the checkpoint and of the ledger through the target, and the new incarnation computes the same function. A sink that is restored again fences its predecessor and checks that it is the owner, as any new sink does (rule 4).
- **Rule 10.** The lost incarnation wrote at most its seal. That seal's tick is above the target, so the new reader stops at the same offset whether the seal landed or not, and its own seal overrules it.
  A later rollback looks for the seal of whoever ran a task at *its* target. Had a tick become final under the lost incarnation, it would look for the overruled seal, and report a lost ledger. That is why the frontier is held as well as the steps.
- **Rule 8.** No decision can be lost, since none was made. The check is still needed, because a ledger can lose entries between two readings, and it is needed in both directions.
  - The new incarnation hears from every consumer before it goes live, and must have made every frame that they have received. Otherwise they would take its live frames for repeats, and drop them.
  - A producer reports no tick until the new incarnation has taken every frame that the lost one had consumed. Otherwise its next cut would leave out frames that are still needed. Rule 5 lets a producer count on what final steps consumed, and a ledger that forgets takes that back.

  - Under local finality, a producer's log must be one that cannot have changed between the two readings. [A seed](#a-log-that-changed-between-two-readings) showed that this was missing.

  If any check fails, the whole job rolls back, and rule 12 judges the ledger as it did before.
- **Frames.** Producers used to drop consumed frames until the first cut. While the job is restoring they now move them to the archive, as they do for a takeover. At `sent-log-quota`, or on a full disk, they drop them as before, so a replay never waits for room.

Without any one of the three waits and checks, a named scenario in `interrupted_restores.rs` fails. Three thousand seeds did not notice their absence, since it takes a ledger that forgets at just the wrong moment.
With all of them, 57,000 fresh seeds passed, from 41,000,000 on: 30,000 plain, 10,000 with event time, 10,000 with an operator, 5,000 with both and 2,000 drills. About 400 tasks are restored again in each thousand plain seeds.

## What it costs

A rollback that nothing interrupts is slower. This one replays 1 GB of frames through a stage that does next to nothing, which is the worst case for the archive. Three workers and a broker shared four cores, and the builds ran in turn.

| from the kill until output | three runs | three more, beside a compiler |
| --- | --- | --- |
| 72ae7e51 | 2.4, 2.8, 2.8 s | 3.2, 3.2, 3.5 s |
| Now, with `--sent-log-quota 1MiB`, so that next to nothing is archived | 3.0, 3.0, 3.1 s | |
| Now | 3.1, 3.2, 3.3 s | 4.1, 4.2, 4.7 s |

The replay of 8 million small records in the first table shows no difference. Nor does a small cluster gain from the archive: with a kill in the middle of the 1 GB replay, restoring three tasks again
ended after 5.0 s, where 72ae7e51 began all eight again and ended after 4.1 s (one run each). Two workers then did the work of three, and there was no checkpoint to download.
The archive is kept because without it a death during a replay throws away every other task's download as well, and that is the part which takes an hour when state is large. That case was not measured.

## Options that were turned down

| option | why not |
| --- | --- |
| Let tasks go live as they finish, and rely on rule 8 | Sources finish first, so nearly every death would lose live decisions and roll everything back. No output is committed before the last task finishes anyway |
| Hold the steps until the first cut, which needs no new state | The frontier would move before that cut. A later rollback could then have a target whose seal had been overruled |
| Restore the lost task's producers too, instead of archiving frames | Behind a `key_by`, those are all the tasks of every earlier vertex |
| Leave out every host that is on probation | After two power cuts that is all of them, or all but a new one, which would get the whole job |
| Count the failure that causes the rollback, so that two are enough | Tried. A host that had died once, and then was one of those that forced the rollback, lost its local copies' tasks, and one of 17 pairs of partners ended with its standbys apart. A death in the restore is cheap now, so the stored failures are enough |
| Prefer local copies only up to one and a half shares | Tried, and the fault case `local-recovery` failed. With two disks of four lost, it downloaded 6 tasks where 4 had no copy. A worker's primaries and standbys together are two shares, so that limit stops only what has piled up |
| Give a busy worker four more seconds before its eviction | The time may pass while the job is unprotected and no trade can begin |

## What else showed

- One of the next 20,000 seeds, 52008444, left a restore waiting for good. A producer took its consumer's credit as proof that the consumer had caught up, but a replay also lends credit for the frames that it is waiting for.
  The archive then filled and dropped those frames, and nobody asked for a rollback. The producer now waits for the receipt too. A named scenario covers it, and 140,000 more seeds then passed, from 63,000,000 on.
- A second rollback was meant to leave a task where it was being downloaded, but did so only if some worker had some local copy. It now always does.
- Three disks that got room in the same moment could cost the third its place: the others' reports came first, and its own last one still said that it was full.
  A rollback's one more swap moved a scenario into that gap. A worker is now evicted for its disk only on a report that it gave while the others had room.

## A log that changed between two readings

Seed 2,100,036,176, under local finality and with zones, committed wrong output. It was one of the first 80,000 of a new series. A task's ledger had steps of two incarnations at the same offsets, and the later one's seal overruled the earlier's.
A rollback replayed the later history, and a consumer received its frames. Then the ledger lost the later incarnation's entries, and the task's worker died. Its heir replayed the earlier history, which was no shorter, so rule 8's count passed.
The consumer took the frame that it already had in a live step, where no checksum is compared. Under global finality the missing seal stops the job, but under local finality a seal may be missing with no loss.

| option | verdict |
| --- | --- |
| Consumers drop the frames that they have not taken | Those that their replay has taken would still be of the other history |
| Compare a hash of each channel's frames | It is exact, but needs a new field in each acknowledgement and a hash of every replayed frame |
| Never restore a task alone under local finality | Wide jobs need that most, since among 600 workers one is often evicted during a restore |
| **Roll the whole job back if the log could have changed** | Chosen. That is so if it lacks the seal of whoever ran the task at the target, or if it has changed hands since the checkpoint and has overruled steps |

A task that nobody has taken over since the checkpoint has only one history, and is still restored alone. In the whole rollback, every consumer checks its frames against its own log again.
After a rollback that has made ticks final but no checkpoint, most tasks have changed hands. A death during a second rollback can then begin that again, which costs time.
