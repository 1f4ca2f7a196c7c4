# A copy that returns

**This has been replaced by [one way to copy state](one-way-to-copy.md).**

**The problem.** An eviction threw away every copy on the worker, however soon it came back. With a few GB of state on eight workers, pausing
one of them for 0.9 s every five seconds left the job protected 26% of the time. On 200 machines, where somebody is always late, the first real
failure then met a job with no standbys. [Comparing digests](reusing-a-disk.md) sent little, but both sides still read the whole state, and
a state that fitted in memory was copied whole.

## Options

| option | |
| --- | --- |
| Keep the last minute's cuts, and replay them | About 500 MB for each card task, and a former primary has no way to undo what it did alone |
| List the changed keys, and read their rows from a snapshot | A standby that has just been promoted has no snapshot, and making one writes its whole state if that is in memory |
| List the changed keys, and send their rows at one cut | The loop would stand still for all of them, which grows with the absence |
| Send them in rounds until few are left, as a live migration does | It need not converge under load |
| **List the changed keys, and put their rows among the ordinary changes** | Built. No snapshot, no second connection, and the flow of cuts already has credit |

In the last, the returning copy may get a patch for a row that is stale or missing. It applies what fits and ignores the rest, since that row
is on the list and will come whole. The copy counts as a standby only from the first cut after the last such row.

The rows go only as the standbys take them: they may fill half of the queue of unconfirmed changes, so that steps do not wait for them. At first
nothing held them back. Marking a row costs next to nothing, so after a long absence one cut carried most of the state. Now a row is encoded as it
is marked, and is sent once however many cuts list it.

**Which history is it of?** That was the objection to reuse before. The answer is to name cuts and not histories. Only the primary of a tick's epoch
records that cut, so two copies that have both been at it were the same then, whether or not it completed. The returning copy lists its cuts from the last
complete one on, and the primary looks for one of them in its own unbroken list. If there is none, it sends a snapshot. A rollback needs no special case for that
reason, and nor do timers, whose rows depend on where cuts fell: the lists are of rows that were written, and not of records.

Standbys keep no list. That would let a copy return after two takeovers in a row, but every standby would pay for it all the time. A new primary does
reach back to the last checkpoint, [for a worker that restarts](bugs/audit-53-restarted-worker-copied-whole.md). A primary's list
costs a copy of each changed key at each cut, and holds 512 cuts or 16 MiB.

**Its connections.** A worker that reads its own eviction closes its links, makes new clients for Kafka, etcd and the other stores, and stops waiting
for its old writes to the ledger. Those are confirmed in order, so one that was stuck on a dead connection held up the worker's later tasks until it timed out.
The leader lets a worker back in only once it has read that epoch.

## Measured

`large-state --pause --unconfined --embedded --state-mb 500 --rate 9000 --faults 4 --checkpoint-interval 10s -- --memory 600MiB`, once, on four
cores of a busy 32-core VM. The figures for digests are [the earlier ones](reusing-a-disk.md), with 300 MB.

| | digests | changed keys |
| --- | --- | --- |
| protected again, from the start of a pause of about 0.6 s | 2.3 to 4.0 s | 0.94 to 1.10 s |
| snapshots and digests sent in the whole run | 1,275 MB | none |

## What the simulator showed

It has a sabotage for each clause: leaving out the returning copy's own keys, ignoring whether a cut is shared, and not waiting for the last row. The first went
**unnoticed in 20,000 seeds**. The simulated job had two keys for each task, so whatever a deposed primary had spoiled was overwritten within a step or two. It now
also has rows that come and go seldom, and every sabotage fails.
