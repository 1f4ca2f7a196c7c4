# Stepping before the files have come

**The problem.** With 10 GB for each worker, [a rollback took 50 s, and a takeover by a standby that lacked files 38 s](../bench/results/density.md). Both waited for a download, because [a task took no step without its files](lazy-copies.md#why-a-task-then-took-no-step-without-its-files).

## The options

A probe ran the real store, with 12.7 GB of aged state, against a modelled bucket: a median of 20 ms, a p99 of 150 ms, 5,500 requests a second and a link of 200 MB/s. It had no protocol, and ran each case once or twice.

| rows come from | a rollback's replay ends after, s | a takeover's worst wait, s |
| --- | --- | --- |
| A download first | 75.8 | 38 to 45, in the real engine |
| The store, with only the rule against steps removed | 69.1 | 44 |
| The store, 8,192 rows ahead and in any order | 21.8 | 1.0 |
| The same, from a store that serves 900 a second | 59.7 | 30 |
| The same, with no limit, and slow requests repeated | 14.3 | |
| 64 other workers, which each fetch a share | 13.3 | 0.8 |

So removing the rule gains nothing by itself. The old reader finished one batch before it began the next, and took 64 answers in order, which came to 400 rows a second. With 1,024, 2,048, 4,096 and 8,192 rows ahead, the replay took 35, 23, 17 and 14 s.
The store alone is enough only if it serves thousands of requests a second, so the reader asks other workers first, through `Holder`.

## The design

| question | answer, and why |
| --- | --- |
| How readings overlap | The store's one reader does what the local disk allows, and sets aside the keys whose blocks are elsewhere. Each such reading goes on by itself when its blocks have come. The probe had a thread for each reading, which will not do when a wide job's frames hold one record |
| What is kept between the two passes | Only the blocks. A key starts again from the newest run, which costs a few looks at filters, and spares a lookup that owns its place in a view |
| Where a block is checked | In the reader, before it is handed on. A bad block then blames its source, and the next is asked. Before, it counted as a failure of the local disk |
| A store that is away | The read goes on trying, and its input is held back. An error would end the step, and with it the worker |
| A step while the store is away | None is begun unless a read has been answered within a second. A state with nothing to read asks for one byte four times a second |
| How many reads at once | From 16 up to 512, until the mean delay is three times its lowest. The download then stops making way |
| An object that is lost | A restore looks for every object before its task starts, and fails the job by name as it always did. Bad bytes that only a read finds end the worker, whose successor downloads and checks everything |
| When a request is repeated | At twice the mean delay, which the reader measures, and at most twice. A fixed time would double the load on a store that is slow because it is overloaded. The clock starts when a request gets its turn, for the same reason |
| A logged step | It cannot shrink, so it waits until the rows of all its frames have come. Before, only the first frame counted |
| A row that nothing foretold | The step waits, and answers pings every 10 ms. The wait is not counted as lost time, since any heir would be colder. After ten seconds on one read the worker falls silent, so that one with a better way to the store gets its turn |
| Timers and collections | They step too. Each such row costs a request, one after another, so the task may fall behind. But the download goes on meanwhile, so it catches up no later than if it had waited |
| Merges | At first none while files were missing, unless a spill had to wait for one. That merge read the missing files from the store, and held a replay up for over a minute. [Only the newest runs are merged now](merging-without-files.md). A purge that was put off starts when the last file comes |
| A new standby of a lazy primary | It is sent each file once the primary has it. Relaying would fetch the file twice over the link that steps wait on |

**A trap that was seen in time.** Answering pings means reading every link, and keeping the other messages for later. A primary's start can run in the middle of a round's deliveries, where later messages would overtake those that were kept. So pings are answered only once the round has delivered everything.

**A deadlock that was seen in time.** A download's pieces get their turns in order, and are written in order. If a piece made way before it asked for its turn, later pieces could hold every turn. So a download waits for restores only between files, and for a step only once it has its turn.

## Measured

The fault case `lazy-reads` runs real processes against a bucket in memory, with S3's delays. Each process has a link on which its task's download takes a minute. Here three workers had 0.5 GB each, and so links of 8.5 MB a second. They shared four cores of a crowded machine with the clients. Every verdict was right.

```sh
tarn-bench faults lazy-reads --preload 40000 --cards 750000 --rate 3000 --checkpoint-interval 15s -- --memory=256MiB
```

| seconds | 519d9e4a, two runs | deep reads, three runs |
| --- | --- | --- |
| A rollback with no disk left and about 11 s to replay: the gap | 72.7, 69.9 | 14.3, 7.6, 11.3 |
| Its worst wait | 72.9, 70.1 | 18.8, 11.6, 13.0 |
| A takeover by a standby that lacks files, just after that rollback: the worst wait | 63.3, 64.5 | 1.7, 0.8, 2.1 |
| The same kind of takeover, after two losses in a row | | 0.9, 1.8 |

The last row lacks the runs in which the new standby had been copied whole before it could be promoted. In the first run of each build the case struck one checkpoint after the load, probably before the standbys had followed it, and it now waits for two. Why 519d9e4a's second run copied whole we did not find out.

**The goals were 12 s and 2 s, and each was missed in one run of three.** The state was not aged, and was a twenty-sixth of the target. The parts of the design were not timed one by one, except by the probe above.

**What stands in the way.** A task's replay reads about 22 MB of rows, which take 2.6 s of this link if they have it alone (computed). But the download shares the link from the start, since it makes way only for a step that waits, and only between pieces. Its eight pieces of 8 MiB are 8 s of this link, and 0.3 s of the target's. Stopping it in mid-piece while reads queue, for the first ten seconds, is the next thing to try.

## What failed first

**A step hung on a store that was away.** We had supposed that holding input back would cover an outage. But a new primary's first step releases the lookups that its predecessor left waiting, and no frame names their keys. The case `lazy-copies-no-store` showed the worker standing still for a minute, and then a rollback. Hence the probe.

**512 reads at once starved the download.** Against moto, which serves a few hundred reads a second, a rollback had fetched 39% of 294 MB after 70 s. Reads and pieces of the download wait in the same queue there. Hence the depth that follows the delay.

**A new standby gave the store up after one second.** Its link was full of a download, so it copied everything from a primary that lacked the files too, and the job was unprotected for minutes. It now waits for up to an eighth of the copy's time.

**Small tasks queued behind large downloads.** All downloads share eight turns, and a lazy one took them all while the job still waited for a small task's files. Hence the wait for restores.
