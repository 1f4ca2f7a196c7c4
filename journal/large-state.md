# State that does not fit in memory

**The goal is not met yet.** It is a worst wait of 2 s over ten kills, at 4,200 payments a second for each worker, with
three times more state than memory, page cache included. No run has got through ten kills at that ratio. One did
at 1.2 times memory and half the rate, with right answers and a worst wait of 21.6 s.

All figures are from single runs on three to five cores of a shared 32-core Xeon VM, with a load average of 60 to 135
and one disk that others also filled and kept busy. That disk allowed 0.85 GB of state a worker, where Kestrel has 13 GB.

## Bottlenecks, in the order found

**1. Workers outgrew their budget**, and their control groups killed them again and again. Told 167 MiB, a worker had 270
to 370 MiB resident, of which state was the 110 that it should be. We guessed at queues, and scaled more of them to the
budget, but most of it was the allocator. With a budget of 216 MiB and huge pages off, about 35 s into the preload:

| mimalloc's purge delay | 1 s (its default) | 10 ms | 0 |
| --- | --- | --- | --- |
| resident in mimalloc, MiB | 223 to 231 | 226 to 229 | 136 to 141 |

So a worker with less than 1 GiB now purges at once and uses no huge pages, and every worker sets 128 MiB aside, or half
if that is less. That worker then had about 170 MiB resident under load. **It still reached 245 MiB** while it ran half
as many tasks again with a backlog. Budgets of 1 GiB and more have not been measured.

**2. A cut's changes piled up when cuts were far apart.** They now go to the standbys as they are encoded, and wait there
on disk. With `--cut-interval 300s`, 256 MiB, 2 KB profiles and 10,000 payments a second for 65 s, the largest worker
peaked at 772 MB before this and the change above, and at 206 MB after. A standby that falls 16 MiB behind stops
confirming cuts, which holds its primary back.

**3. Recovery could block the loop.** A promoted standby now applies its backlog, and replays, 8 ms at a time. A chunk
has at most 128 patches once a state has spilled, since each may cost the standby a read. Half a millisecond for each
row read is not counted as lost time, so that a cold cache is not taken for a slow worker. These came from reading the
code, and were not measured apart.

**4. The loop waits for its reads.** This remains. A step's reads overlap, but the loop does nothing else
meanwhile. Steps used to shrink when the disk was slow, which left fewer reads to overlap; now they keep room for 48.
After a kill, with 850 MB of primaries and a limit of 283 MB, the loop still spent 78% of its time waiting for readers
and 10% running. About seven reads were in flight, at 0.83 ms each. The job made 8,000 to 9,000 payments a second of the
12,600 offered, and so never caught up. Each payment cost over two reads, because so small a budget holds not even
the merchants and terminals. The remedy would be to read the next step's rows while this one runs.

**5. Work that steps wait for had the lowest priority.** We sampled each thread's I/O and scheduling for 5 s at a time,
on three cores. The reads themselves were lean: about one system call and 5 KB from the disk for each row, and no major
faults. But beside a build, the threads that write tables and compact them waited 20 to 30 times as long as they ran.
Stores then had over 100 tables, and `perf` showed the readers mostly in locks and wake-ups. So:

- A spilled state's writes, and compaction, have ordinary priority, whichever thread first asks for them.
- A snapshot's new tables are checksummed beside the store's queue. Eviction used to wait behind that, and it can be
  hundreds of megabytes.
- The block cache takes no locks, and its index entries are stored as differences.
- A scan reads 128 KiB at a time, where it read 4. Comparing a leftover went from 13 to 32 MB/s, in one sample of each.

These were not measured apart, and they were not enough. 64 readers in place of 16, each taking the next key that was
left, did no better, and we took that out.

**6. Reads queue behind bulk traffic.** This remains too. Left alone, the disk answered a random read in 80 µs, and
90,000 a second from 16 threads. During runs a read took 0.4 to 5.6 ms, while the disk moved up to 1 GB/s, others'
traffic included. Compaction wrote two to four times what eviction did, each new table is read back as it is ingested,
and a checkpoint read and wrote 100 MB/s on one worker. A state budget of 67 MB makes tables of 1 MB, which is part of it.

## What was measured of the goal

Three workers at 12,600 payments a second, through Kafka:

| primaries of a worker | memory | page cache | outcome |
| --- | --- | --- | --- |
| 850 MB | 283 MB | included | Short of the rate before any kill; waits grew past 28 s after the first |
| 300 MB | 200 MiB | unlimited | Worst waits after five kills of about 0.9, 0.7, 0.8, **11.3** and 2.1 s; protected again in 10 to 36 s |

The second run was stopped when the disk filled, so its answers were not checked, and we did not find the cause of the
11 s. At its peak it had ten times its primaries' size on disk.

After the changes in 5, one run got through ten kills. It had three cores for everything, Kafka and the load included,
which could not carry 12,600 payments a second. So it ran at 6,300, with 300 MB of primaries for each worker and a limit
of 250 MB, page cache included (`--state-mb 300 --times-memory 1.2 --rate 6300 --preload 13000 --warm-up 10s`).

| kill | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| caught up, s | 0.4 | 0.2 | 0.9 | 0.9 | 0.7 | 0.3 | 0.2 | 0.2 | 0.7 | 0.3 |
| worst wait, s | 3.5 | 9.7 | 4.0 | 2.5 | 3.5 | 2.6 | 4.0 | **21.6** | 9.2 | 5.3 |
| protected again, s | 22 | 20 | 14 | 24 | 24 | 17 | 28 | 36 | 57 | 16 |
| copied until then, MB | 43 | 544 | 59 | 50 | 42 | 50 | 66 | 799 | 91 | 345 |

All 3,372,956 verdicts were right, with no rollback, and it used 8.7 GB of disk at most. There was an eleventh takeover,
whose cause we did not see. An idle-priority build shared the cores for the last minute or so.

**The long waits are not in the takeover.** They come seconds later, while standbys are rebuilt and primaries handed
back. The two worst followed the two largest copies, and peaked 25 to 35 s after the job was protected again. The 11 s
above also came in a rebuild. That points at 6, but we have not shown it. Next we would pace checkpoints, copies and
handovers by how long reads are taking, then read ahead of steps, and measure with a disk for each worker.

`cramped` compares Tarn with Flink under one limit. Ten times the least memory that Flink runs in needs more disk than
we had, so there is no figure for it.
One 20 s trial, with 1,000 MB of state and as much memory, shows only that the scenario works and that both answer
rightly: Tarn made 14,000 payments a second and Flink 2,000. It is no comparison. Builds and tests shared the cores
unevenly, and Flink had little warm-up and untuned memory settings.
