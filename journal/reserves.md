# Reserves: a checkpoint that outlives its primary

## The problem

Only a primary had its task's state as of a checkpoint's cut. If it died before its part was stored, [the whole checkpoint was given up](bugs/wide-501-a-tolerated-fault-voids-a-checkpoint.md).
With hundreds of workers and an upload of 50 s, most checkpoints meet such a fault. There are two questions: how a standby can have the cut, and how two workers can write one part.

## How a standby has the cut

| option | verdict |
| --- | --- |
| It sweeps at each checkpoint, as its primary does | It doubles the writes, and a state that has swept cannot follow that mark |
| It holds later changes back until the checkpoint is complete | A takeover would first apply a whole upload's worth of changes |
| It uploads the primary's snapshot, which it fetches anyway | Free, but it leaves out the time until that fetch has ended, which for a large task is most of the checkpoint. A thin standby never fetches it |
| An ordinary sweep that is dormant, and is dropped once the files have come | Rows cannot be evicted while a sweep is owed them, so a spilled standby would always wake it |
| The task stores a later cut than the others | Its part would need all that it has sent in between, which its heir does not have |
| **The primary's snapshot if that has come, and otherwise a copy on write** | Chosen |

The copy is a sweep of its own kind. It is owed the rows that are dirty at the mark, and takes each just before it changes, moves or is evicted. It leaves them dirty, and writes to files of its own, on top of the store's files and the backlog of that moment.
So following, evicting and the heir's own snapshots work as they did. It walks the rest of the cache only if the state comes to lead first. While it has under one batch, it writes nothing.

The standby already had the cut's counts, tails and meta, since a takeover starts from those. Its tails may be shorter than the primary's, by what the consumers had taken at that very cut, and a rollback needs no more.

## How two workers write one part

A primary that was evicted may only be paused, and write its part at any later time. The heir's part has other files. If the checkpoint were pruned for one of the two and then held the other, it could not be restored.

| option | verdict |
| --- | --- |
| Only create parts | Every checkpoint store would need conditional writes, and [telling which have them](bugs/edges-1-copy-shares-checkpoints.md) has failed twice |
| The heir's part has another name | Every reader would have to list the parts, or the record name each task's |
| The heir's part reserves its base's objects | It does not cover an heir whose own write lands late |
| Prune around the contested tasks | After a doubling a part may name another task's objects, so it is hard to show right |
| **Prune nothing for that checkpoint** | Chosen. `checkpoints/contest.rs` has the argument |

A checkpoint is contested only where it used to be given up, and nothing was pruned for it then either. The ledger is now trimmed for it. An erasure waits for a later checkpoint's pruning.

## Who answers for a part

The leader used to wait for each former primary's word. Now the present primary answers for its task: it uploads its reserve if the former one is no member, and otherwise looks in the store until the part is there.
So a handover uploads nothing twice. The list of former primaries only decides when to give up, which is when an heir misses a part and none of them is uploading.

## Measured

Three workers were killed in turn for 45 s, each about 2 s into a checkpoint of 25 MB that took 5.5 s. The interval was 10 s, and the input was kept for 35 s. Then all three were killed.

| | checkpoints in 45 s | then |
| --- | --- | --- |
| f3504233, three runs | 0 | The job failed, since its input had been deleted |
| With reserves, one run | 4, through 6 kills | All 36,198 verdicts were right, from a checkpoint that was 10 s old |

In the simulator, 30,000 seeds passed under both finalities, with operators, thin standbys and calls among them. In the first 10,000, heirs uploaded 5,156 parts.

What the copy on write costs a busy standby has not been measured. At worst, it copies and writes the changed rows once, as its primary's sweep does.

## Wrong guesses

The bug's page had said that a standby must sweep at each checkpoint or hold its changes back, and must be made to keep the cut's tails. None of that was needed.
It had not seen the second question at all: "a complete cut is the same whoever stores it" is true of the rows, but not of the files.
