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
