# A source beside the task that it feeds

**The problem.** Input is often partitioned by the job's first key. Then source task *i* sends all its records to task *i* of the next
vertex, which we call its partner. Tasks were dealt out in turn, so the two shared a worker only if the number of workers divided the
parallelism: all pairs, or none. Their standbys were chosen apart, so a takeover could part them, and nothing brought them back.

## Options

| design | outcome |
| --- | --- |
| Measure which channels carry most, and move tasks to suit | Not built. It copies state after the start, and the first minutes gain nothing |
| Always join partners, and let the counts be uneven | Not built. With few tasks for each worker it leaves some workers idle |
| **Deal as before, and then make every exchange that joins a pair and keeps the counts even** | Kept. It needs to know nothing of the keys: when they do not match, the spread is as even as before. The same search amends each plan for rebalancing |

Partners' standbys share workers too, so a takeover moves the two together. In the simulator, with six vertices and one standby:

| workers | parallelism | pairs together, before | now | after a takeover | after the worker's return |
| --- | --- | --- | --- | --- | --- |
| 5 | 8 | 0 | 8 | 8 | 8 |
| 8 | 12 | 0 | 12 | 12 | 12 |
| 60 | 48 | 0 | 48 | 48 | 48 |
| 60 | 60 | 60 | 60 | 60 | 60 |
| 60 | 64 | 0 | 60 | 61 | 60 |
| 150 | 128 | 0 | 106 | 106 | 106 |

The column "before" is by arithmetic. The pairs that are missing are the price of an even spread: at 150 workers, one with neither a source nor its
partner would have four tasks where others have six. The search exchanges tasks between two workers at a time, so it can also miss a pair
that would take three. That happened once, with 16 tasks on six workers.

## What it does not save

**A frame between partners still waits for the source's standby**, and must. Both tasks die with their worker, so the partner cannot stand in
for a standby under rule 2. If it took the frame at once, its own step could reach its standby while the source's did not, and one failure would
force a rollback. A consumer on another host can be carried the decisions instead, and may get the frame half a round trip sooner.

So joining saves the records' bytes on the network, the relay, and the wait for a write to all links. It does not save a step: a worker
with a cadence takes the partner's step one period after the source's. None of this has been timed in the simulator, whose keys never match.

Nor do the runs at [tenth scale](../bench/results/scaling.md#kafka-at-tenth-scale) time it. With 60 workers and parallelism 60, every pair was already together.
