# Doubling the parallelism without reading a row

**The problem.** A change of parallelism stopped output for as long as it took to read every row, and to write and upload those that moved. From 3 tasks to 4 that was 6.8 s at 150 MB a worker and 20.2 s at 600 MB, and from 3 to 6 it was 12.6 s.
At 13 GB that comes to over six minutes. An upgrade on other machines, and a start from an import, also waited for whole downloads.

## The options

| option | verdict |
| --- | --- |
| Key groups, as in Flink, with files for each group | Tasks would no longer agree with Kafka's partitioner, and 13 GB in 128 groups has 128 times the files in each checkpoint |
| Order files by the hash that assigns keys, so that a share is a range | Every stored file would have to be rewritten, and a remainder is not a range |
| A split with no stop at all | Channels, ledgers and sinks all go by the number of tasks. The stop is a second or two, and not worth that protocol |
| **Both heirs adopt the parent's list, with a marker that hides the other's rows** | Chosen. The store has had such markers since format 21, and only tests used them |

## The design

| question | answer, and why |
| --- | --- |
| What the marker says | The task's index, the parallelism, and for each slot how much of a row's key is a suffix. A standby, a later version of the job and `tarn savepoint` must all apply it, so it cannot call the stages. One predicate serves it and the path for small states |
| Timers and broadcast state | They belong to no key. The stages read them and store their own afresh, as before, and the marker hides the old rows. So a split still takes time for each timer |
| The cache | It is written out and dropped. A patch of a row as it was before the sieve would not fit the row after it |
| When the other's rows go | Folds drop them, but start only after the job's first checkpoint. A fold writes 128 MB in about half a second, and the whole job would wait for its upload |
| An erasure | It already had every task of the job replace all its files, which ends the marker too |
| The first checkpoint | It names the parent's objects, so pruning spares them by the usual rule. With several stores, a small object was looked for in the store of the part that names it. It is now found by the task in its name, which is the same store for every older part |
| An heir without the files | It starts as after a rollback, and reads rows from lenders or the store. So does any task that has one forebear and reads no row, as after an import, or an upgrade on new machines |
| Python | An upgrade checks every value, since no plan vouches for them. The same code at the same parallelism was never checked, and now it is not at another either |
| Standbys | A worker offers a former task's files under its heirs' numbers. It does so only once the primaries are placed, which goes by the former numbers, and writes nothing down, since the old job may yet come back |
| Larger multiples | They are still dealt. An heir needs room for its parent's whole files until it has folded them, so eight heirs of eight parents on one new disk would need eight times their share. Two doublings make four |

A task that keeps its number in any other change of parallelism uses the marker too, where it used to read every row and write a deletion for most.

**A wrong guess: that standbys are seated after the first checkpoint.** They are seated as soon as the primaries have loaded. A new standby then looked for its files in the stopping point, where its number is another task's, found none, and copied everything from a primary that was still downloading.
The first run of the fault case had no standby for over two minutes. It now waits for the job's own checkpoint. The same mistake let a standby's snapshot start the folds early, and had standbys seated by offers under the former numbers.

**Two heirs on one empty disk** each downloaded the same files. A file now has one download at a time.

**Second standbys began whole** after an import or a stop, since the leader knew no sizes yet, and a standby that becomes thin keeps its files. A rehearsal had 3.0 times the state on its disks. They are now seated once sizes are known.

## Measured

`tarn-bench faults split-timed --import-cards --preload 1 --rate 500 --parallelism 1` doubles one task, and then its two heirs. It has three workers, and a bucket with S3's latency whose links take a minute over the task.
They shared four cores of a machine with a load of 140. Only the first row's build was fully optimised. Each cell is one run, and every verdict was right in the runs that went to their end.

| gaps, s | 0.4 GB | 2 GB | 4 GB |
| --- | --- | --- | --- |
| Before, at 35f61899, which ends the case at the first doubling | | | 84.3 |
| With adoption | 3.1 and 4.4; 4.9 and 4.6 | 4.3 and 4.8 | 6.0 and 5.7 |
| The same, with the first checkpoint at ordinary priority | | | 3.7 and 4.0 |

In the second row's run at 2 GB, the stop took 0.3 s, the new processes and the adoption 1.1 s, and **the first checkpoint 2.7 s,** although it uploaded next to nothing.
It ran on the threads of any other checkpoint, which get only idle cores, and read old objects back. It is now treated as a stopping point is.
The last row's case also waits until every standby has its files, so the gain is not that change's alone. Its two doublings fetched 0 and 120 MB in all, standbys included. The state was not aged, and no doubling has been timed at 13 GB or on separate machines.

## Tails through a rollback

A rollback drops every state, and a task that stays on its worker then read all its patches and indexes from the disk again: 2 s for 600 MB at 300 MB/s (computed). The worker now holds the old view until the new state is open, and the two share what they have in common.
It does so only where it is the task's next primary. A former standby's would be memory that nothing counts, for as long as it waits for a seat. The gain has not been measured.

## What was left out

**Any other change of parallelism still stops for a time that grows with the state.** The plan was to deal a checkpoint while the old job runs, and then the rows that have changed, until little is left.
Compaction mixes those changes with the other rows, the successors do not know which tasks they will get, and an erasure would have to reach what they have prepared. It is a new protocol, and was not begun.

**Halving by adoption** looks like the same trick, with one parent's runs on top of the other's. But a marker applies to all older runs, and a parent may have deletions of keys that were once its own and are now the other's. Those would hide live rows.
