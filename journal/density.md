# Thirteen gigabytes a worker

## The question for a cluster

At a tenth of the size on one machine, files are in memory and the network is loopback. So that cannot say what a real disk and a real network make of these:
the CPU for a payment whose row is read from disk, the wait when a standby with a cold cache takes over, and the time to copy or download 10 GB beside the traffic.
Twelve workers, each with a disk of its own, are the fewest at which a lost machine's neighbours are a minority. The store needs twelve more machines, since each disk holds only one task's checkpoint with room to spare.

[The results](../bench/results/density.md) have the run. Processor time and the worst wait met their goals. Everything that loads or moves a whole task missed.

## Loading

Payments would have taken nine minutes to make the cards (computed in an earlier trial), and the importer ran on one machine.

| option | verdict |
| --- | --- |
| The benchmark writes the store's files itself | It would know the engine's formats, and users would gain nothing |
| Workers import, and shuffle rows among themselves | Every job would be built with Parquet |
| **Any machine imports a share, and leaves a receipt** | Chosen. One swap of the control record is still the whole change |

A share skips the rows of other shares. Someone who dealt the files out at random would so lose most rows in silence. The receipts therefore count the rows found for each share, and the coordinator compares them.

The first import left its files as a running task would. The job then began by rewriting 2.7 of its 3.9 GB, while new standbys pinned the old files, and the disks held 2.9 times the primaries.
Now an import lets runs pile up and folds them once. The job then rewrote nothing at its start, and the disks held 2.0 times. The import itself got no quicker: 16 to 18 s for 1.3 GB before, and 17 s for 1.0 GB after, with four shares and not three on four cores.
On the VMs, making 10 GB of cards took 18 to 37 s, and the whole share 151 to 237 s. Its upload, at about 200 MB a second, does not overlap its other work.

## Uploads

A payment uploaded 1.9 KB. Folding costs a patch's size times the state's size, over the bytes of patches that gather between two folds of the same range. With the default memory, patches and indexes had 3% of the state.

The figures are from `footprint --keys 630000 --changed-bytes 32 --skew 0.7 --times-memory 13 --interval-permille 20 --checkpoints 800`, once each.

| change | bytes for each update | largest checkpoint, over the state |
| --- | --- | --- |
| Before | 1,719 | 12.6% |
| Patches are freed in pages of 16 KB as folds pass them, and not with their whole file | 1,360 | 8.5% |
| And they may take 56% of the state's memory, and not 40% | 971 | 7.9% |

Before the pages, a fold freed no memory until it had gone all the way round. So Kestrel uploaded 0.3 KB a payment for three minutes, and then 3.5 KB for a minute and a half.
The larger share comes out of the cache of rows, which falls from 44% of that memory to 28% once patches fill theirs. What that costs in reads was not measured.

Not built: smaller files for runs would free memory too, but each costs a checkpoint a request. Exact byte ranges would make Kestrel's patch about a third smaller (computed), since its values do not begin at a word of the row.

## What the run showed

- **A rollback filled three disks in turn.** The two emptied machines came back after the rollback had begun, so the lost task went to a worker that still had its former standby's 10 GB. That worker exited, and so did the next two.
  The rehearsals had missed this, because there the machines came back within the second that a rollback waits. With a delay of three seconds, a tenth of the size failed in the same way.
  Now a worker drops the copies that it has no role for when a restore lacks room, and the leader avoids a disk that could not hold the task even then.
  At a tenth of the size, that took the same fault from three rollbacks and about 10 s to one rollback and 5.4 s (one run each).
- **The download is the rest of a rollback:** 47 of its 51 s. It already fetches eight ranges at once, and copies between workers were no faster, so the tunnels are the likely limit. Forty seconds would need about 280 MB a second (computed).
- **A start and a new standby probably wait for the small task, and not the large one.** Each `score` task has 4.7 million small rows, which fit in memory. So they are copied whole and loaded before the replica counts.
  Opening such a state cold, and refilling it beside the steps, is the likely remedy. It was not tried, and the 8.5 s were not profiled. A lost machine's four seconds of absence count too, since no other disk had room for its standbys.
- **A cold cache costs a takeover little.** Standbys had replayed within 66 to 241 ms of the leader's decision.
- **The leader's memory reached 1.2 GB** in the last minute, against 92 MB before the faults. The cause was not traced. Our guess, by reading only, is that the leader reads whole parts side by side to inspect and prune a checkpoint. A part holds the frames in flight, which are many in a backlog.

## Doubling by adoption was not built

The store can keep a share of another's files without reading them. But a checkpoint finds its stored objects by the task's number, and doubling gives tasks new numbers. So each child would upload all of its parent before its first step, which is more than today's half.
The second child would also have to be placed on its parent's standby.

## The question for a second run

On loopback a download takes no time, and no disk fills. So only separate machines can say whether the mended rollback finds room for 10 GB at its first attempt, and whether the download was limited by the link or by Tarn.
The same machines show whether a new standby and a start still wait for anything but the network.

## The leader's memory

The guess was right. A task that waits for a download leaves a backlog, the next checkpoint's parts hold its frames, and coordinators read all parts side by side, twice over in memory.
Four workers with 0.6 GB each showed it, with the store paused for 26 s during such a takeover. The parts came to 58 MB, and the leader's peak went from 56 to 133 MB.

| option | verdict |
| --- | --- |
| Read fewer parts at once, or stream past the frames | Memory is bounded, but the backlog of 600 workers would still cross the leader's link twice |
| Read only a part's list, by its range | One checksum covers the whole part, so this needs a new layout |
| **A meta over 64 KiB is an object of its own,** named among the part's files | Chosen. The layout stays, and inspection and pruning treat it like any file |

With the same fault and 54 MB of metas, the peak went from 59 to 60 MB (one run each). The cost is one more request for such a task. And the leader now checks only a large meta's length, as it does a file's.

## Priorities

Records waited for five kinds of work that had a low priority: reading rows, merging, a restore's download, a promoted standby's download, and writing and uploading a stopping point. At a load of about 110, one stop took 36 s.
All now have ordinary priority, as do a state's writes once four are queued. A thread cannot raise its priority when someone starts to wait, so merges always have it, and only the slack holds them back. What that costs records on a single core was not measured.

Moving a download to another runtime is not enough, since a connection is served by the runtime that opened it. So a bucket has a pool of connections for each priority.
Pools are made at their first request. In the first run's start, a coordinator answered nobody for 0.4 s and then lost the lead. We suppose, by reading, that it was making four clients for each of twelve stores.

Still low: a new standby's copy, an ordinary checkpoint, and the leader's inspection, also of a stopping point. Those threads can still hold a lock that the loop wants.

## Starts, standbys and downloads

| change | the evidence for it |
| --- | --- |
| A state over 16 MiB opens cold, and is refilled beside the steps | 4.7 million rows were loaded before a first step |
| Indexes are read up to 16 at a time | A lazy standby spent 3 s between its last awaited byte and its start, reading them one by one from the store |
| Copies that protection waits for go first, at both ends | A copy of 128 MB got 16 MB a second beside longer ones. In the second run, those fell to 3 MB a second and the awaited ones had the link |
| A start waits for as long as more workers keep coming | The first run went on with eight workers of twelve, and downloaded 295 MB. This change may be needless: its scenario passes without it, since in the simulator each arrival already restarted the wait |
| A stop skips the routine reading back | It is 30 MB for each task at every checkpoint |
| A download goes on receiving while it writes | By reading: the requests were not polled meanwhile |

Their gains were not measured one by one. On one machine, at a load of about 100, two starts took 2.4 and 2.1 s before and 2.1 and 3.7 s after, which shows only the noise.

## What the second run showed

| | roofline | first run | second run |
| --- | --- | --- | --- |
| A stop and a start | About 1.5 s (estimated): a cut, an upload, the supervisor's 0.5 s, fencing and another cut | 8.5 s | 3.2 and 2.8 s |
| A standby to promote, from the machine's return | About 1.2 s (estimated): 0.25 GB of patches and indexes, and two cuts | About 9 s | 1.9 to 3.0 s |
| A rollback's download of 9.9 GB | 32 s, at the 310 MB a second that an idle link or disk gave alone | 47 s | 47 s |
| A takeover's download | The same rate | 177 MB a second | 230 MB a second |

**A wrong guess:** that priority and overlap would shorten a rollback's download. They gained nothing. The receiver's two cores were 40% idle then, and about 15% in the takeover, when the store's were 45% idle.
Link and disk both use those cores, and were not measured together. So what takes the last third is not known.

**Starting before the download ends** is still no cure. A replay needs up to 126,000 rows, and [MinIO served about 900 a second](lazy-copies.md). The remedy is smaller tasks: a rollback deals lost tasks to different workers, so four of 2.5 GB would take about 12 s (computed, not run).

**Cold standbys probably caused five evictions.** Each was of a worker with only new standbys, seconds after its small tasks had come, and its loop had lost over 70% of its time. The first run, which loaded rows on another thread, had none.
A loop that refills always wants a core, and the copies had taken both. A standby now pauses after each page for twice as long as the page took, so refilling is at most a third of its loop's time. That has no test, and has not run on such machines.

## The question for a third run

This was written before any machine was borrowed. [Lenders](lenders.md), [deep reads](deep-reads.md) and [thin standbys](thin-standbys.md) have been timed only with 1 GB, on one machine, where workers' links cost nothing and files stay in memory.

**With 13.3 GB a task and aged patches, does a task that lacks its files answer within 3 s, and does a rollback end within 12 s?** Thirty-two tasks are the fewest that give a replica 64 lenders and 32 stores.
Placement keeps room for a thin standby to become whole, so each of the 96 replicas needs a 25 GB disk of its own.

That run can be paid for only once. So a trial of one task on nine small machines comes first. It asks whether the import fits the disk, how long the start takes, and at what rate two cores can age a task.

## What the third run showed

[The results](../bench/results/density.md#the-third-run-32-tasks-of-133-gb) have the table. Nothing waits for a whole download any more, and every verdict was right. But a task without files is quick only once its lenders are ready, and they took 4 to 10 s where the model had 1.

| | least that these machines allow | measured | waiting for what |
| --- | --- | --- | --- |
| Lenders fetch 13 GB | About 2 s (computed): 32 stores at 200 MB/s | 4 to 10 s | Not known. The stores were 22 to 34% busy on average, so probably the slowest of them |
| A thin standby replays 0.2 s of input | 0.2 s, as a standby with ready lenders took | 1.6 to 4.6 s | Rows that no lender had yet |
| A rollback, until all tasks are ready | 3 s (computed): 0.6 GB of tails | 4.2 to 6.4 s | Probably those tails, and the lost small tasks' files |
| A rollback's replay of about 110,000 rows (estimated) | About 3 s (modelled) | 12.8 and 13.8 s | The heir's two cores |
| A new standby can be promoted | 3 s of tails, and 2 s for a small task of 0.4 GB (computed) | 9 to 24 s | Not timed apart. Its lenders fetch from the same stores meanwhile |

**A thin standby stands nearly still until its lenders have almost every piece.** We sampled one heir every 0.6 s. Its loop ran for 12% of the time and never stood still, so it was waiting for rows.

| seconds after the loss | 1.3 | 3.2 | 5.1 | 5.7 | 8.2 | 10.1 | 10.7 | 12.6 | 13.9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Share of the files that was lent | 0% | 25% | 49% | 64% | 97% | 99% | 100% | 100% | 100% |
| Rows read from lenders | 2 | 162 | 201 | 3,372 | 4,788 | 4,847 | 6,972 | 6,979 | 24,144 |

The task needed 3,400 rows a second, and got them in bursts that were 3 to 5 s apart. By reading the code, a batch of reads ends only with its last row, and a row that is not lent goes to the store. Reads of the store start at 16 at once,
and grow only while they stay quick, which they may not beside the lenders' fetches. Reads of the store have no counter, so this is not proven, and it does not explain the last pause, when all was lent.
A whole standby that lacked files, but whose lenders had had 30 s, took over in 1.2 s. So the things to try are to end a batch row by row, and to have a thin standby's lenders ready before it is needed. [A closer look at the stores](small-stores.md) later found other causes.

**A rollback's replay competes with its own download.** The heir read 8,000 to 12,000 rows a second from lenders, on a machine that was 77% busy and lost another 19% to its host. No task commits until that one has replayed.
The one rollback that met its goal had a fresh checkpoint, and replayed for 2.5 s. Holding the download back until the replay has ended is the thing to try.

**Warming primaries were evicted,** 22 to 54 s after the fault, and each heir lacked files too. One was on a starved VM. The other three machines were 69 to 76% busy and lost about 20% to their hosts, while the task downloaded its files and had a new standby to serve.
The leader excuses a wait for rows, but not a wait for a core that the worker's own transfers have taken. Two cores with a software tunnel are a hard case for that.

**Wrong guesses.**

- That an imported job would start with thin standbys. Sizes were unknown when standbys were seated, so all were whole, and those that became thin kept their files. Second standbys now wait for the sizes, which has not run at this size.
  The four thin takeovers were by standbys that had been made later, and had no rows.
- That an import opens each file three times. The benchmark first deleted its Parquet at the third opening, and the rehearsal failed, since a listing opens it too. It now goes by the order of the openings. The trial's disk then never had less than 10 GB free.
- That folds would begin after 9 million payments for each task. They began after about 12 million.
- That leaving out the four worst machines of a short trial would do. One that had passed it lost over half its time later, and held up the import for three minutes and the first protection for one.

## The question for a fourth run

This was written before any machine was borrowed. [The mends for small stores](small-stores.md) were timed with 1.2 GB that was not aged, against a model of MinIO on one machine. The causes that they answer were found only on 32 real stores, some of them starved.

**With the third run's tasks, stores and ageing, does a thin standby now answer within 3 s, and a rollback within 12 s? And do thin standbys keep the disks under 2.3 times the state from the start?**

The size stays, since the wait is set by the slowest of a task's 32 stores, and each of the 96 replicas needs a disk. Only the brokers differ: twelve of four cores, which [ride out a burst of stolen time](tenth-scale.md) where fewer do not.

## What the fourth run showed

[The results](../bench/results/density.md#the-fourth-run-the-same-with-lenders-mended) have the table. Every verdict was right, and the disks held 2.1 times the state. It is one run on noisier machines, so it cannot give any change's gain by itself.

**The stores are no longer what a takeover waits for.** In three takeovers, lenders had about 90% of the files three seconds after the loss, where they had had a quarter. The heirs had caught up 1.2 to 2.4 s after the leader's decision. The worst waits, of 3.1 to 4.4 s, came among calm seconds whose worst were 1 to 2 s.

**The heir's two cores are.** A task without files reads every row from a lender, downloads 13 GB and serves a new standby, all through a tunnel that uses the same cores.

| task | own code, sending, stolen, idle, % | what followed |
| --- | --- | --- |
| After the third thin takeover | 18, 58, 21, 3 | It fell from 2 to 12 s behind in a minute and a half, and had downloaded only 5 GB |
| After the third rollback | 16, 57, 22, 4 | It kept pace, 40 s behind, and never gained before the load ended |

The download waits only 15 s for a task that is behind. After that it competes with the reads that it is meant to end, and neither finishes soon. The next run should give heirs four cores, to tell that from a fault of the design.

**Rollbacks were slower: 17, 22 and 34 s without output.** Lenders had all the files 10 to 15 s after the loss at the latest, but tasks were ready only 8 to 14 s after the decision, and replayed for 10 to 22 s more. The second heir was also losing 20 to 49% of its time.
Each rollback came while earlier heirs were still downloading, and **those tasks changed hands too.** After the first, one had a primary that lacked 10.6 GB, and a standby, its former heir, that lacked 7.3. The task that stayed behind after the third was such a one, and not the one that we had struck.
So two or three tasks lacked files in each rollback. Whether the choice of those primaries is wrong was not traced.

**In each rollback, readiness waited for one heir's patches.** These are the machines' own readings, from the third second after the loss. The old run's are of one heir only.

| the last heir to be ready | third run, second rollback | first | second | third |
| --- | --- | --- | --- | --- |
| Ready after the decision, s | 6.4 | 7.8 | 10.1 | 13.9 |
| Received while it fetched its patches, MB/s | 105 to 133 | 47 to 93 | 57 to 105 | 41 to 55 |
| Stolen from it meanwhile, % | 5 to 9 | 38 to 48 | 29 to 47 | 16 to 45 |

From the seventh second until they were ready, the median store was 10% busy at most, and the heirs were 85 to 93% used or stolen. No row is read before a task is ready, and patches never make way, so neither the limit on reads nor the download's wait can be the cause.
During the replays the heirs wrote next to nothing until the download's wait ended, and were still 83 to 96% used or stolen. So the readings point to slower machines, and to two or three heirs at once where there had been one.

**One part may be a regression.** Lenders now keep every store busy, 76 to 88% at the median in the third to fifth second, where it was 38%. The heirs received 47 to 57 MB/s then, and two of them 80 to 105 later. That would be about a second of the wait (estimated).
Having a restored task's lenders take a standby's share until its patches have come is the thing to try. No run has compared the two builds on equal machines.

**Protection took 15 to 42 s to return.** A hundred workers leave only four disks spare, and up to five workers were being kept out as slow. A later change, by which a new standby fetches its patches from the stores too, was not in this build.
