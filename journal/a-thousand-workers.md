# What grows with the number of workers

Before a large cluster was borrowed, we looked for whatever grows too fast: in the simulator for counts, and with real processes on one machine of 32 cores.

## Counts

The simulator ran a chain of four vertices with three workers to a host, under local finality. One host was paused for three seconds. These are from one run of each size.

| | 60 workers | 600 | 1,000 |
| --- | --- | --- | --- |
| parallelism | 60 | 512 | 512 |
| messages to the leader, a second | 3,300 | 30,000 | 49,000 |
| messages from it | 1,000 | 6,800 | 10,900 |
| heartbeats to each spare | 1,200 | 12,000 | 20,000 |
| the assignment, kB | 9 | 84 | 102 |
| the grid within it, kB | 0.6 | 6.3 | 10.5 |
| epochs until the job is protected again, and until the host has its tasks back | 3, 8 | 3, 8 | 3, 8 |

The leader's messages grow in proportion to the workers, and the epochs do not grow at all. On separate machines a fault and the return took 9 to 17 epochs, since a machine's workers come back one by one. We left both as they are.
At [the target](the-target.md#d-600-workers) the leader used half a core, and the one broker that we looked at had 2,600 connections.

**Each amendment repeated the grid.** At 1,000 workers the leader had to send 10 MB before a takeover could begin. An amendment now has only the cells that changed, and the loss of a worker that has no tasks takes under 200 bytes.

## Real processes

Kestrel ran at parallelism 512 with etcd, four brokers and MinIO. Six hundred workers need about 80 cores even when idle, so every interval was made 16 to 200 times longer: `--silence 8s --tick-interval 1s --flush-interval 400ms --cut-interval 4s`. The waits of such a run mean nothing.

**etcd was the first limit, and the simulator cannot show it.** A worker reads the coordinators' notices again after 20 ms when it starts or has lost a coordinator, and checks its stores again after 100 ms. All workers do those things at the same moment.

| 600 workers | etcd's requests a second | its cores |
| --- | --- | --- |
| At rest | 300 | 0.33 |
| In the three seconds after the leader was killed | 3,900, 1,800, 1,000 | 2.9, 1.6, 0.9 |

That burst comes just when the spare has to write its bid. At the start it was worse: when etcd got under one core, its answers took longer than the callers' two seconds, and the job had not started after a minute.

| option | verdict |
| --- | --- |
| A longer interval for large jobs, without a bound | A lone coordinator that restarts takes the lead after three seconds, and would evict the workers that had not found it |
| Watches in place of reads | The embedded store has none, and a worker's reads also show that it can reach the store |
| **The shortest interval is 2 ms for each worker,** the longest stays two seconds, and the first look after a loss is spread at random | Built, in `polling.rs`. A job of ten workers or fewer has the same intervals as before |

With enough cores for etcd, 600 workers took 51 s to be protected, and 17 GB. A killed host and a killed leader caused no rollback, and every verdict was right.
Each of the four brokers had 3,200 to 4,300 connections, so a worker had about six to each.

With that change, 800 workers were protected after 71 s, in 21 GB. When their leader was killed, etcd had 560 requests in the next second, against 475 before. Each broker had 4,200 to 4,700 connections.
**A thousand real workers did not finish starting.** We ended that run at 25,000 threads, because the machine allows 32,768 and had other work.

**The run of 800 found a race that no small test had.** Twenty workers were evicted after the leader's death, and some of them twice. Their heartbeats' thread was spinning: a line that had ended no longer noted when a heartbeat was sent, so the loop never paused,
and never read why the line had ended. It needs a heartbeat to fall due just as the line ends, which one worker in forty met.
