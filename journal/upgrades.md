# Upgrades that move no state

**The problem.** A deploy stopped output for 3 s with 8 MB of state, and for 9 s with 192 MB. Every task downloaded its forebear,
copied each row into a new state and uploaded that, and before any of it an operator had to end the old processes and start new ones.
Deploys are far commoner than crashes. [The stopping point](stopping-points.md) stays as it was, and so does the rule that a new version
takes no step until it has a checkpoint of its own. What changed is what happens on either side of it.

## Rows

| option | why not |
| --- | --- |
| A version in front of each value | A byte more in every value of every job, and no help with discarded stages |
| Convert in a background sweep | It needs a cursor that survives takeovers, and rewrites and uploads the whole state for each migration. Readers need the other path anyway |
| A new slot for a migrated stage | Chosen. The memo says which version wrote each slot. A job with no migration pays nothing |

A conversion is an ordinary write, made before the stage sees any record of the step, so no dead letter undoes it. It depends only on
the row, and so needs no decision. The price is that nobody knows when the last old value has gone. So the plan lists the migrations,
a version that drops one is refused, and `Job::rewrite_state` takes the old, slow way on purpose.

The old way also decoded every value while the old code could still come back. Now each task tries 2,048 rows.

**Timers** were all read at a task's start. The memo now has the first due time of each page of 256 runs, and a page is read when that
comes. That shortens takeovers too. It is no help where every run has a timer that is due soon, as with delays that are drawn at random:
the first steps then read every page. Broadcast state is still read whole.

**Standbys.** By the time a new version seats any, it has a later checkpoint than their disks do. So they may also offer the stopping
point, and a primary accepts that if it has its forebear's number and wrote no row in adopting it. Without that condition seeds fail, as
`tarn-sim without UnchangedHeir` shows.

## Processes

| option | why not |
| --- | --- |
| The old process executes the new binary | Its checks come too late, and containers cannot |
| New workers join as standbys, and take over | Twice the memory and the disk, and a whole copy of the state |
| Successors that wait, and then take the folders and ports | Chosen. They hold no state while they wait, and change nothing |

From the stopping point until the new tasks begin to load took 75 ms.

**The wrong guess** was that the rest would then be short. With 10 MB a worker the gap was still 2.5 s, of which 2.3 s were the two
checkpoints. Even an awaited one was spread over 750 ms for its snapshot and as much for its upload, to give way to records that were not
there. Now nothing is spread while the job stands still. And the stopping point would have had up to a whole interval's changes to upload,
so `tarn upgrade` first takes two hurried checkpoints while the job runs.

## Measured

`tarn-bench upgrade --workers 2`: Kestrel at 4,200 payments a second for each worker, through Kafka, with a migration of every card in each
version, and every verdict checked. Everything shared six cores of a VM whose load average was about 50. The object store was a folder.
The lines are in `bench/results/upgrades.jsonl`.

| primaries of each worker | its budget | files | gaps, s | downloaded, or copied to standbys |
| --- | --- | --- | --- | --- |
| 10 MB | 410 MB | In memory | 0.54, 0.55, 0.60 | Nothing |
| 200 MB | 410 MB | On disk, page cache limited | 1.01, 1.06, 0.69 | Nothing |
| 500 MB | 2 GB | In memory | 0.73, 0.54, 0.48 | Nothing |
| 1 GB | 410 MB | In memory | 1.20, 0.81, 0.76 | Nothing |
| 1 GB, from parallelism 2 to 4 | 410 MB | In memory | 19.8 | 2.2 GB copied to standbys |

A state that fits in its budget is read back whole, so its gap does grow, up to what the budget holds.

**A change of parallelism is still slow.** Only the rows that change owner are written, but all are read, and the moved ones are uploaded
before the first step. Keys still go to tasks by a remainder. Key groups or a consistent hash would move a fifth of the keys from 4 to 5
instead of four fifths, but no longer agree with Kafka's partitioner, and input that is already partitioned by the first key would cross
the network.
