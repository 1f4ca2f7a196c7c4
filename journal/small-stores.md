# Lenders on small stores

**The problem.** With 13.3 GB a task and 32 MinIO servers, [a takeover by a thin standby took 5.8 to 11.8 s, and a rollback 11 to 24 s](density.md#what-the-third-run-showed).
The stores gave the lenders only 1.7 GB a second, though they were 22 to 34% busy. We had guessed that the task's own download and its new standby's loans were in the way.

## Where the seconds went

That run had recorded each machine twice a second, and we had looked only at the stores' average. Store by store, the worst takeover reads like this. The figures are the share of two cores that was used or stolen.

| seconds after the loss | 1 | 3 | 5 | 8 | 10 | 11 |
| --- | --- | --- | --- | --- | --- | --- |
| Stores under 30% | 19 | 17 | 16 | 20 | 20 | 28 |
| Stores over 85% | 3 | 3 | 4 | 2 | 2 | 2 |
| Share of the files that was lent | 0% | 25% | 49% | 97% | 99% | 100% |

Two stores were starved by their hosts even before the fault, and stayed full to the end. The task stood still until the last 3% had come, since input is taken in order and every tenth of a second has rows in every store. Reading the code with that in mind gave five causes.

| cause | why it hurt |
| --- | --- |
| Pieces were dealt in the order of their files | The 256 that were under way came from eight files, and so from about seven stores of 32 |
| Nothing limited a store's pieces, and one that took half a second was given to another lender every half second | All 64 lenders ended up on the slowest store, mostly fetching the same bytes |
| A file's store went by its checksum | The fullest store then has about twice its share |
| All reads of rows had one queue, and one that a lender had answered still went to the store | The slowest store's reads soon had every turn |
| **MinIO reads a whole mebibyte for a row** | On one server with its files in memory, 4 KiB took 1.8 ms of CPU and read 1,029 KB. A piece of 4 MiB took 5.0 ms. So the rows of three seconds cost the stores as much as the whole task does |

The last changes the plan. A row from such a store is no cheap stopgap, and the best use of its time is to fetch the piece that the earliest waiting row is in. Later rows then find their pieces lent ever more often.
If a store takes T seconds over its pieces, and the task reads as many of its rows in a second as it has pieces, the worst wait falls from T to T − 1 − ln T (computed). That is 0.3 s for T = 2, and 3.2 s for T = 6.

## The design

| change | how |
| --- | --- |
| Every store serves at once, and none is overrun | A store is given its share of the lenders' fetches, by its share of the pieces. With one store, that is all of them, as before |
| The pieces that reads need go first | In the order of the reads, and so of the input |
| A piece is asked for twice only if it is late for its store | Three times that store's usual time. A slow lender's pieces still go to others, and a slow store's do not |
| A standby's lenders get a quarter of those turns | It cannot know whether its primary is still waiting, and in a wide job the two have different lenders. With one store it is not held back |
| A snapshot's large files take turns over the stores | The names already say where an object is, so no stored format changes |
| Each store has its own queue of rows | Beside lenders it starts with one read, and gets more only while most take under 40 ms. With one store, the [old rule](deep-reads.md#the-design) stays |
| A download stands still while its task is behind | For 15 s at most, and not if nobody lends and a store is saturated. Behind means 1,024 rows read ahead, or input that has waited 0.2 s |
| The reads of a backlog go to a lender together | They wait 10 ms for each other. A frame of a wide job has a few rows, each with another lender |

**Rejected.** Lenders could have served a primary's loans before a standby's, which was the first idea. But among 600 workers the two borrowers share about seven of their 64 lenders. It is the stores that they share.
Stopping a download in mid-piece gains 0.3 s of the target's link (computed), and would hold turns that other tasks' restores need.

## Measured

`tarn-bench faults thin-timed-small` and `thin-timed-starved` model that run on one machine. Eight stores could together serve the task in two seconds, and each shares its speed among its reads. A row costs them so much that all the task's rows would take half of their time.
In the second case one store is three times slower. The task's own link takes a minute over its files. Ten lenders stand for 64, so each has the links of six. Links between workers are not slowed.

```sh
tarn-bench faults thin-timed-starved --preload 1 --import-cards --cards 600000 --rate 800 --checkpoint-interval 10s -- --memory=512MiB
```

These are worst waits in seconds, with 1.2 GB that was not aged. The builds were hardly optimised, and had four cores of a machine with a load of 100 or more. The first two rows had `--memory=256MiB`.

| | thin takeover | rollback |
| --- | --- | --- |
| One starved store: before, at f3504233 | 20.5 | 27.7 |
| With all changes but the standby's quarter, the limit of 40 ms and the bundles | 11.8 | 15.4 |
| With all | 5.1, 5.4 | 8.1, 7.9 |
| Even stores, with all | 1.7, 1.9, 2.1, 1.0, 2.0 | 5.4, 4.4, 5.5, 5.0, 5.6 |

Only the last run went to its end, where every verdict was right. The others were stopped once they had shown their waits.

Each of these rows takes one change out of the whole, with the starved store. Each had one run of two thin takeovers and one rollback, at a load of 175 to 195.

| | thin takeover | rollback |
| --- | --- | --- |
| Pieces in any order, and not as reads need them | 10.6, 11.7 | 11.2 |
| The download does not stand still | 8.0, 7.1 | 8.9 |
| One row at a time from each store, in place of the limit of 40 ms | 5.2, 5.9 | 8.5 |

So the order of the pieces gains most. The limit of 40 ms gains nothing here over a fixed depth of one, and is kept for several buckets of S3's kind, which were not timed.
**The bundles' gain was not measured.** They save packets in a wide job, and this one has one task for each stage. Nor were the stores' shares and their turns in uploads timed apart.

**A wrong guess.** The second row gave each store a queue of rows, but let it grow until reads took three times as long as at first. Lenders had filled the store before the first read, so that never happened, and rows took nearly all of the stores' time. Lending ran at 40 MB a second, of 550.

## A new standby's patches

A new standby waits for its task's patches, which are 0.6 GB at the target. After a thin takeover or a rollback, one primary had to send them to two standbys while it was catching up.
The checkpoint has nearly all of them, so a standby now downloads them from the oldest, and asks its primary for them from the newest. It needs the store for none, so there is no timeout to choose.

With even stores and a state that was aged by 0.8 million payments (`--seconds 50`), these are the seconds until both standbys could be promoted, in one run each.

| | after a thin takeover | after a rollback |
| --- | --- | --- |
| From the primary alone | 4.9, 5.0, 5.0 | 11.8, 9.3 |
| From the stores too | 3.5, 4.0, 4.0 | 7.5, 7.9 |

That machine flatters the change, since a standby there has one link to the stores and another to its primary. On real ones it can only relieve the primary, and a standby's own link still takes 3 s.

## Ten faults, with aged state

Each column is one run of five thin takeovers and five rollbacks, at 3946987e, with 600 payments a second. The large task was first aged by 1.4 payments for each card. Every verdict was right.
The build was hardly optimised, and had four cores of a machine with a load of 150 to 500. **The goals ask for 4 GB,** for which there was no room. Checkpoints came every 10 s, so a rollback had a third of the usual input to replay, at most.

```sh
tarn-bench faults thin-timed-small --preload 1 --import-cards --cards 1000000 --rate 600 --seconds 120 --checkpoint-interval 10s -- --memory=512MiB
```

| seconds | goal | 2 GB, even small stores | 2 GB, S3's latency | 0.2 GB, S3's latency |
| --- | --- | --- | --- | --- |
| Thin takeover: worst wait | 3 on small stores, and 2 | 1.7, 2.9, 1.9, 2.6, 2.6 | **2.2,** 1.0, 0.8, 0.7, 1.6 | 0.8, 0.8, 0.6, 0.6, 1.3 |
| Until both new standbys could be promoted | 6 | 3.8, 4.5, 3.6, **6.4,** 3.8 | 4.7, 3.9, 3.5, 3.7, 3.9 | 3.3, 3.7, 4.2, 4.8, 5.3 |
| The same after the loss of one standby, once | 6 | 4.2 | 4.0 | 3.4 |
| Rollback: worst wait | 12 | 6.9, 4.8, 4.8, 4.9, 5.1 | 9.5, 5.3, 5.6, 5.7, 5.9 | 9.6, 8.4, 8.9, 8.8, 9.5 |
| From that loss until both could be promoted | | 9.8 to 14.5 | 7.5 to 13.6 | 11.5 to 14.1 |

The small task's rollbacks are the slower. Its link is a tenth as fast, since it too must take a minute, and the rate is the same. So this shows only that the waits do not grow with the state where the links do.
Doubling, the disks' share and the CPU with no fault were not measured again. `split-timed` passed at 0.25 GB, but on those crowded cores its gaps were 4.8 and 10.4 s, where the goal is 5.

**What stands in the way.** A starved store. Its files are nowhere else, and with one that is three times slower, takeovers took 5 s here and 5.7 s in the simulator's model of 13.3 GB (1.0 s with even stores). Only a second copy of each object, or whole standbys, can end that.
On two cores a task without files is also short of processor time, which this machine does not show. [With 13.3 GB on such VMs](density.md#what-the-fourth-run-showed), thin takeovers then took 3.1 to 4.4 s, but rollbacks were slower than before.

## What failed

**The first run at 0.2 GB did not end.** We had started other tests on its four cores during its eighth fault. Three workers were evicted within 16 s, and payments waited up to 14 s. The case then waited two minutes in vain for its twelfth worker, whose host was probably [being kept out](keeping-slow-hosts-out.md). No verdict was wrong. The table has the second run, which had no such company.

**Workers that receive a large standby can still be evicted as too slow.** On the VMs such workers had lost 49 to 82% of their time, and cost the job half a second. To excuse them as warming primaries are would keep a starved host in for the minute of the copy, so the rule was left alone.

`lazy-reads` failed once, at a load of 140. A worker was evicted as too slow while the cards were being loaded, before any file was missing. The next new standbys were then copied whole, so the takeover that the case judges had nothing to download.
That has the look of [an older gap](lenders.md#measured), and was not traced further. On cores of its own, the same code passed.
