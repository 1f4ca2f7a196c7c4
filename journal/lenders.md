# Lenders

**The problem.** A task that [steps before its files have come](lazy-copies.md) reads each row from the checkpoint store. A model on a real store of 12.7 GB showed that this is not enough.
A rollback's replay took 22 s from a store with S3's latency and its limit of 5,500 reads a second, and 60 s from one like MinIO. With 1% of reads unforeseen, a takeover never caught up.
From another worker, at 1 ms, the same replay took 13 s and the takeover 0.2 s. But after a lost disk no other worker has the files. Sixty-four links fetch them in a second, which is how RAMCloud recovers.

## Who names the lenders

| option | for | against |
| --- | --- | --- |
| The leader, in the assignment | It sees every disk and every loan. This was the plan | Each lost or slow lender costs an epoch, and so a cut and a write to etcd. After a zone's loss the record would grow by 64 names for each of 400 replicas. The leader does not know which files a replica lacks. The stored record and the fencing rules would change |
| A hash of each piece over the members | No messages | A slow or full lender keeps its share, and every change of members moves pieces |
| **The borrower, with a connection for each loan** | No new state anywhere else. A loan ends with its connection, so nothing is left to collect. It reacts in milliseconds | Borrowers know nothing of each other, so each lender must guard its own disk and link |

A lender needs no fence, since files never change and a block's checksum covers its file's name and its offset. That leaves the leader nothing to add.

## Dealing the pieces

A lender has four pieces of 4 MiB under way, and is given the next when it has fetched one. So no share is planned, and a slow, full or dead lender needs no rule of its own.
The dealing is a state machine without I/O, which the simulator drives. These are its virtual times until all of 13.3 GB is lent, with links of 200 MB/s and a store that can feed them all.

| case | time | fetched, of the state |
| --- | --- | --- |
| One link, as before (computed) | 67 s | 100% |
| 8 lenders | 8.5 s | |
| 64 lenders among 600 workers | 1.1 s | 101% |
| The same, with 8 of them at 100 KB/s | 1.3 s | |
| One lender dies, or falls silent: until its share is lent again | under 0.3 s; under 2.8 s | 103% |
| All 600 decline for a minute, and then accept | 3.7 s more | |
| A fellow standby had all the files, and becomes the primary | 3.7 s at first, and under 1.5 s now | |

The last row was a wrong guess. Only a borrower's first calls went out together, and later ones at ten a second, so that 600 cold workers would not spend their time on each other's handshakes. A bucket of 64 calls that refills at that pace does both.

| question | answer, and why |
| --- | --- |
| A block that lies across two pieces | Pieces overlap by 64 KiB, which costs 1.6%. Joining two lenders' answers would be exact, but could not say which was wrong. A larger block goes to the store |
| Choosing the sooner of a warming lender and the store | Nothing is estimated. A read goes to the store, and also to a lender as soon as one has its piece |
| One lender for each host | Workers on a host share its link |
| A standby's primary | It has every file, but is what the standby borrows against. So its host is left out, and its zone comes last |
| When every worker is cold | A worker that lacks files declines. Otherwise each file would cross the links twice |
| Where pieces are kept | In one unlinked file for each loan. A killed lender leaves nothing for an erasure to find. Each piece is flushed before the next takes its turn, so dirty pages stay bounded |
| A peer's own files | They are looked up for each read, and not held. A loan must not keep obsolete files on a lender's disk |
| A late lender | It keeps its pieces for 2 s. Dropping it at the reader's 50 ms would refetch a share at every hiccup of a busy machine |

## Several stores

Each task had all its objects in one store, so with one MinIO server for each few tasks, 64 lenders would all have fetched from one machine.

| option | verdict |
| --- | --- |
| Place by a hash of the name, and look in the task's own store if it is not there | A missing object would take two requests to prove, and could not be told from an old one |
| **Put the store's number in the object's folder** | Old names have none, and mean what they always did. It needs stored format 27 |

Only files over 8 MiB are scattered, over at most 32 stores, since each store that a task uses costs it a listing for each checkpoint.
The price is that one lost store now damages every large task's checkpoint, and not only a few. Primaries upload what is missing for the next checkpoint, as before.
The gain from scattering has not been measured, since one machine has no second server's link.

## Measured

`tarn-bench faults lenders-timed` has one large task and a bucket with S3's latency, whose link to each worker takes a minute over that task. Links between workers are not slowed. Every verdict was right in every run.

The first try had 246 MB, 200 payments a second and 12 workers, on four crowded cores and without optimisation. These are the worst waits in seconds, for three faults each.

| | takeover by a standby without files | rollback |
| --- | --- | --- |
| `--lenders 0` | 0.17, 0.45, 0.38 | 2.9, 3.3, 3.1 |
| 10 lenders | 0.37, 0.45, 0.20 | 4.3, 4.9, 4.1, beside another case on the same cores |

So at a low rate lenders gain nothing. The store answers 200 reads a second easily, and a rollback waits for its tails, which cross the task's own link either way.

The second had 1 GB, 2,000 payments a second, checkpoints every 15 s and 22 workers, in the `perf` profile. The two runs went side by side on a crowded machine, once each.
A takeover came 6 s after the loss before it, and a rollback 6 s after a checkpoint. Each cell has three faults.

| | `--lenders 0` | 20 lenders |
| --- | --- | --- |
| Takeover: worst wait, s | 0.29, 1.02, 0.81 | 0.32, 0.30, 0.32 |
| Then, median wait, ms | 36, 151, 156 | 36, 37, 38 |
| Rollback: worst wait, s | 9.2, 9.6, 10.6 | 5.6, 5.6, 6.1 |
| Caught up after, s | 13.1, 12.4, 15.6 | 6.9, 7.3, 8.8 |
| Then, median wait and p99, ms | 155 and 434, 149 and 239, 172 and 565 | 40 and 72, 39 and 69, 40 and 72 |
| Requests to the bucket, in all | 215,000 | 14,500 |

With lenders, a task that lacks its files answers as fast as one that has them. The first takeover without lenders was that fast too, and why is not known.
Two things flatter lenders here. Rows take about a quarter of the link to the bucket, against a twentieth at the target, and lenders' own links to the task are not slowed. One thing flatters the bucket: it has no limit on requests.

**What stands in the way.** A rollback's gap is still 5.5 s. The tails, the small tasks' files and the replay all come before its first output, and have not been timed apart. Nothing has been run at 4 GB or more, on MinIO, or on separate machines.

**A whole copy where a lazy one was due.** One run of the fault case had that. A new standby looked for the checkpoint that was the last when it was seated. After a takeover the next often completes at once, and the first is pruned, which would leave the standby to copy for a minute. It now tries the later one.
A promoted standby that has not yet followed a checkpoint has the same effect, since no part has its files. The first run with the symptom could have had either cause. A later one showed the second, which [has since been mended](merging-without-files.md#a-standby-that-is-promoted-before-it-has-followed-a-checkpoint): its primary was killed while the standby was fetching the checkpoint that followed a bulk load. The cases now wait until that fetch has ended.

## On MinIO

**One machine.** One task of 4.3 GB was aged by 2.6 million payments, and then took 2,800 a second. It had eight workers with links of 70 MB/s and one MinIO, all on four crowded cores, at 35f61899. In one run, every verdict was right.
A takeover by a whole standby made payments wait 0.4 s. A second loss 6 s later made them wait **7.5 s,** when its six lenders had fetched under half of the files. A rollback took **24 s.**

**32 tasks of 13.3 GB,** on 100 machines of two cores with 32 MinIOs, at 8482639e. Standbys that had been borrowing for 30 and 12 s took over in 1.2 and 3.5 s. But takeovers by thin standbys made payments wait **6.9, 10.1, 11.8 and 5.8 s,** where the goal is 3. Rollbacks took 11.2, **23.7 and 21.2 s,** where it is 12.

| what was seen | what it means |
| --- | --- |
| The stores gave 64 lenders 1.7 GB/s, so all was lent only after 7 to 9 s | The model had supposed a store that feeds every lender at once, and 1.1 s |
| With 44% lent, only 184 reads had been borrowed. A replay of 0.2 s of input took 2 s | Input is taken in order, so a window of reads waits for its last. That one waits for a store whose queue is full of lenders' pieces (inferred) |
| The heir's new standby borrows the same files from the same stores, a few seconds later | The reads that a step waits for have no precedence over those |
| After a rollback the replay read only 8,000 to 12,000 rows a second from lenders, and its worker's cores were full | The task's own download takes the processor from the replay |
| Four warming primaries were evicted as far too slow | Their own download and the copy to their new standby filled both cores. Only waits for rows had been excused |

The last is mended: a worker reports no lost time while one of its primaries lacks files. That has not been run on those machines.
We first blamed the download and the standby's loans. [The main causes](small-stores.md) were in how the pieces were dealt to the stores.
