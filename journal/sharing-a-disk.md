# Checkpoints must leave the disk to others

**The problem.** Eight workers with `--memory 1GiB` took 8,000 payments a second over millions of large profiles, beside a broker on the same disk. Around checkpoints the broker took over 9 s to acknowledge input, in three runs of three at 519d9e4a. Two runs of dd40b911 had 1.1 s at worst. `tarn run` keeps its own log on that disk too.

## Where the writes bunch up

A worker counts on half of the machine's other memory as page cache. So on a large machine, even a state that is several times the worker's memory is written through the page cache, and nothing reaches the disk until a checkpoint syncs it.
We sampled every file's dirty pages twice a second, with four workers and 1.6 GB of profiles. They grew to 2.8 GB before the first checkpoint, and 1.3 GB of that was handed to the disk within three seconds. Every replica syncs at the same moment, and a sync queues all of a file at once.
A store that is a folder added eight copies for each worker, each with up to 4 MiB on its way.

## The options

| option | verdict |
| --- | --- |
| Direct I/O for all large files | Reads that the page cache serves today would go to the disk |
| Have writers wait for the disk as they write | A new standby, a restore and a backfill would slow to the disk's speed, and files that are merged away before a checkpoint would be written for nothing |
| An I/O priority for the syncs | Only some schedulers heed it, and none on a cloud's volumes |
| **Write each file back a MiB at a time before its sync, with one piece on its way for each process** | Chosen. It writes no more bytes, and nobody waits who did not wait for the sync already |

Copies to a folder do the same, in a queue of their own, since that folder may be on another machine and hang.

## Measured

Four workers with `--memory 256MiB` loaded 1 GB of profiles and then took 4,000 payments a second for 45 s. A control group held them, their checkpoint folder and the log of `tarn run` to 150 MB of writing a second. That limit works in slices of 100 ms, so no append can do better than that while it is reached. The machine was crowded, and every verdict was right.

| build | an append's p99, ms | a payment's p99, ms | its worst wait, ms |
| --- | --- | --- | --- |
| 519d9e4a, two runs | 303; 295 | 2,212; 1,983 | 2,700; 2,392 |
| Only the local files in pieces, of 2 MiB, in a build that was barely optimised | 203 | 2,884 | 3,603 |
| Copies to the folder too, and pieces of 1 MiB, two runs | 104; 202 | 844; 856 | 1,166; 1,200 |

The new build's first run wrote 4.8 GB where the others wrote about 6, which may be part of its gain.

So pacing the syncs alone did nothing for payments. The folder's copies kept the queue full.

## What we did not find

**The change since dd40b911.** That commit was not built and run here, and the 9 s were not reproduced: unlimited, this disk took 1.5 GB in 0.4 s, and 519d9e4a's worst wait was 0.2 s. The history shows no change to how files are synced or paced.
The one suspect is the trail (a79456ac), which holds runs that compaction has replaced for up to 90 s. No checkpoint syncs those, so they stay dirty where they used to be deleted. In the sampled run, about 700 MB stayed dirty for 15 s after the first checkpoint's syncs. Whether those were the trail's was not checked.
