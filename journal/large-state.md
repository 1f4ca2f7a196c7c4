# State that does not fit in memory

The store here was RocksDB. [Segments](segments.md) and [patches](patches.md) have since replaced it.

The goal is a worst wait of 2 s over ten kills, and an aim of 1 s, at 4,200 payments a second for each worker, with three
times more state than memory, page cache included. **With a machine for each worker the 2 s are met, and the 1 s is missed
once, by 24 ms. On one machine, with 1.1 GB a worker, both are met. With 0.7 GB and fewer cores, the job collapses.** No disk that we had
would hold Kestrel's 13 GB a worker. The reports are in `bench/results/large-state.jsonl`.

## On separate machines

Three workers on 3-core EPYC VMs, each with 2.4 GB of primaries, as much again of standbys, and a control group of 800 MB.
One broker, two MinIO servers, 12,600 payments a second, at commit `d90e972`. The plan had `--preload --cards 3515625
--profile-bytes 2048 --linger 10ms --steps 25000:170s 12600:1260s -- --memory=640000000B`. The workers were killed in turn,
each once the job had settled and made a checkpoint, and each 3 s later in the checkpoint interval.

| kill | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| worst wait, ms | 624 | 420 | 307 | 612 | 485 | 295 | **1,024** | 690 | 301 | 500 | 270 | 960 | 535 |
| protected again, s | 65 | 42 | 45 | 70 | 62 | 53 | 104 | 55 | 46 | 85 | 42 | 68 | |

All 21,390,598 verdicts were right, with no rollback and no false alarm. The load ended before the last rebuild did. Over
the 21 minutes p50 wait was 86 ms and p99 272. A worker used 1.2 cores, and at most 460 MiB and 14 GB of disk.

Two earlier runs there were worse. One had a wait of 1,974 ms, which we could not explain, while its object store was full;
later, at twice the rate, a worker was evicted as too slow. The other had 1,084 ms over ten kills, and one false alarm
during an upload. It also failed rule 9, since the VMs' clocks drifted 130 ms apart. For the last run we kept them in step.

## On one machine

`large-state --state-mb 1100 --preload 30000 -- --checkpoints http://...` gives each worker 367 MB, page cache included. It ran once,
at `b079bed` but for `c03360c`, on nine cores of a shared 32-core Xeon VM, of which it used 4.4. The three workers shared one disk.
Kafka and MinIO had three more cores, and their files in memory. Every verdict was right, with no rollback and no false alarm.

| kill | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| worst wait, ms | 542 | 503 | 457 | 552 | 557 | **833** | 375 | 416 | 217 | 289 |
| protected again, s | 11 | 14 | 13 | 18 | 16 | 22 | 15 | 14 | 12 | 14 |

**A smaller worker does far worse.** Just before, with `--state-mb 700` and so 233 MB, five cores, and checkpoints on the workers'
disk, the job needed nearly all of those cores and 42,000 reads a second. Waits passed 2 s some time after the first kill. Then a
worker was evicted as unanswering, all three were killed in turn for their memory, and the job rolled back twice. We stopped it.
The likely cause of the kills was mending: each scan held 256 KB for each of up to a hundred tables. That is now bounded by
the budget, but the run has not been repeated. Earlier runs of that size, on a disk that others used, had waits of up to 9.1 and 14 s.

## Where the seconds went

We sampled each loop's kernel stack, each thread's I/O and each task's pushback, once a second. The takeover was never the
trouble: the frontier moved again in 100 to 200 ms.

**1. The loop waited for its reads**, about half of the time. But queued frames already name their keys, and so do a
replay's log and a standby's chunks. Their rows are now read in the background, up to 1,024 ahead, and input is offered to
a step only once its rows have come. The loop's wait fell to a few percent. Input that has waited 200 ms goes ahead anyway,
or a dead disk would never be noticed. Small rows go to standbys whole, so that only a large row can cost one a read.
The rows of windows and joins also depend on a record's time. Queued records are not decoded, so that is guessed to be the
last one's. Of a join's bucket only the head is read ahead. Neither has been timed.

**2. Bulk work flooded the disk.** A checkpoint read 1.5 GB/s, with the kernel's 8 MB of read-ahead, and a row then took 8 ms.
Bulk work now moves 256 KB at a time, syncs every 4 MB, and stands back while rows queue, down to 40 MB/s. A task uploads
at 80 MB/s at most.

**3. Young tables piled up**, to the limit of 96, and eviction then waited for up to 10 s. Each one costs every read a look
at its filter, so readers took the CPU that compaction needed, and long merges held all its threads. Tables are now four
times as large, there are twelve compactors, and the order of priority is loop, compactors, readers. This is still how
overload shows. One slip, in which compactors inherited a low priority, brought waits of 14 s straight back.

**4. A snapshot read every new table**, for its checksum, which for a promoted standby is all of them. A rebuild waited half a
minute for that. Checksums now come from RocksDB's manifest, and whoever copies a table checks it.

**5. Every epoch had the object store copy all state again.** See [checkpoint-pruning.md](checkpoint-pruning.md).

**6. Workers outgrew their budget.** Told 167 MiB, one had 270 to 370 resident, mostly in the allocator. With 216 MiB:

| mimalloc's purge delay | 1 s (its default) | 10 ms | 0 |
| --- | --- | --- | --- |
| resident in mimalloc, MiB | 223 to 231 | 226 to 229 | 136 to 141 |

So a worker with less than 1 GiB purges at once and uses no huge pages, and every worker sets 128 MiB aside, or half if that
is less. A cut's changes also go to the standbys as they are encoded: with cuts 300 s apart, 772 MB became 206.

## What did not pay

| tried | outcome |
| --- | --- |
| An LRU block cache, which can keep filters in preference to rows | No fewer reads, and a third of the readers' time in its locks. Now only one read in eight may fill the lock-free one |
| Direct writes for compaction | No less CPU for each megabyte |
| Direct reads for it | A buffer for each input table; the workers were killed for their memory |
| Merging only tables of similar size | In a model of RocksDB's picker, three times the writes |

Two were turned down on paper. Storing patches would save most writes but add reads. Keeping values in blob files would
make the scan that [mends a leftover](reusing-a-disk.md) one random read a row.

Under saturation the disks held up to about nine times the state, counting standbys, stale rows, merges in hand and checkpoints.
We then had merges begin at a third stale, and not half. That was not measured apart. Compaction has since been [replaced](disk-space.md).

## Beside Flink

The bar is twice Flink's rate on RocksDB, with ten times more state than memory, and the aim four times. This is `cramped
--memory-mb 1000 --rounds 1 --preload 70000`, so 10 GB of profiles, on eight cores of a 32-core EPYC VM. **Each engine ran
once, on two such VMs**, at a parallelism of 2, and both runs were correct.

| | payments a second, saturated | cores busy |
| --- | --- | --- |
| Flink on RocksDB | 5,250 | 2.3 |
| Tarn at `92425c1`, with its standbys | 18,945 | 6.3 |

That is **3.6 times**, but only 1.3 times for each core-second. At `3d28f6d` Tarn had done 7,000 to 14,000 a second while it
mended a standby, for a reason that we did not catch, and was ended unchecked. It took up to 56 GB of disk. With three times
the memory, on five shared cores, the ratio had been 2.0.

**Merges read their tables twice.** Each read a megabyte ahead in up to a hundred tables, and the page cache was too small
to keep that until its turn. So merges fell behind, and every read looked at more tables. Reading ahead is now a share of the
budget. On the Xeon VM, whose disk had other users, with 1 GB of profiles and one run of 20 s each:

| reading ahead | payments a second | tables in each large state |
| --- | --- | --- |
| 1 MB | 20,990, and a run that we stopped for its use of the disk | 83 to 126 |
| **128 KB** | 37,086 | 36 to 66 |
| 128 KB, with direct reads, which not every file system has | 38,675 | 51 to 74 |
| 256 KB, direct, with wider merges and more that is stale | 27,802 | 35 to 58 |

Flink first made 927 a second at three times the memory, with `fixed-per-slot` bounding RocksDB's memory, which puts its
filters in a small cache. That was unfair, and the scenario now bounds its memtables and caches instead. We tuned it no further.
