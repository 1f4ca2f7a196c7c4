# Starts and rollbacks at width

## The problem

[At 600 workers](where-the-time-goes.md) a start took 16 s and a rollback 41 s, and with two cores for each member of etcd the job never started.

| part of that rollback | s | cause |
| --- | --- | --- |
| Until the target was stored | 14 | The leader fenced 1,536 sinks, 32 at a time, and each fence waits for four replicated writes in a row |
| Until the last task had its ledger | 15 | Every task read both partitions that it shares with 25 others. That is some 36 GB for a ledger of 0.7 (computed). The clients' own appends took up to 5.5 s meanwhile |
| Replay | 7 | See below |
| Until the first commit | 5 | The lead changed three times just after the replay, and each new leader must hear every task again. A late etcd is the likely cause, but no log of it was kept |

**The replay was not 16 s.** That figure counted from the median task's ledger, at 19.7 s. No task behind a shuffle can replay far without all its producers, and the last of those had its ledger at 28.7 s.
For the same reason all machines end at once: each task's last steps need the slowest producer's. At the start, with nothing to replay, they all ended 23 ms after the last ledger had been read.

## etcd

With 64 workers at parallelism 512, and all three members on one crowded core, the job never started on one machine either. That etcd answered about 600 requests a second, and then none in time for minutes.

| build | requests | outcome |
| --- | --- | --- |
| 35f61899 | Every sink downloads the assignment, of 133 KB, unless its worker has done so before | Not started after 180 s |
| Reads name the assignment that they expect | 2.7 KB on average | **Still not started.** Three answers in the last second that had any |
| Those that ask the same share a request, and sources take turns to record their start | 6,362 reads of the record in the whole run, of which 204 were whole; 4 swaps of the sources' start, in place of 64 before the collapse | Started. It was ended in a rollback, since the machine was out of memory |

Size was our first guess, and only half of it. A call that is late is made again at every member, a swap ten times a second, and each waiting worker also greets etcd four times a second. etcd finishes what has been given up.
So a burst that it cannot answer in two seconds becomes a load that it can never answer: about 13,000 requests a second at 600 workers, by the timers. Now a process has one request out for each question, and the same sum gives under 3,000.

| option | verdict |
| --- | --- |
| One read for each worker | Not enough by itself: a worker has 2.5 sinks, and a read that has been sent cannot serve a later caller |
| A key with a digest of the assignment | An earlier release would not keep it up |
| **Compare the stored value with two bounds** | Chosen. etcd compares values in order, and an assignment begins with its length, checksum, epoch and leader. Nothing stored changes |
| A window of requests for each member | The leader's swap would need a way round it, and lost connections would hold its slots |

A round waits for the one before it for 4 ms for each worker and member, between 0.2 and 2 s. So a wide job can notice a healed cut that much later.

## Fences

| option | verdict |
| --- | --- |
| Each worker fences its own sinks, and reports what it found | A new round of the protocol, with a worker that dies in the middle of it. It would gain about a second more (computed) |
| Fence nothing at a first start | A control store that was restored from just before the start would then miss output |
| **32 at a time for each broker, up to 512** | Chosen. A fence costs the brokers some fifteen requests, and otherwise only waits. On thirty brokers that is three rounds in place of 48 |

Sinks in PostgreSQL keep their limit, since each takes a session.

## The ledger

A worker now reads each partition once for all its tasks, which at the target is five times less. The two partitions of a pair are still read one after the other, since pages that mixed them would not be in order.
Five workers still share a pair. A pair for each worker would be 3,600 more replicas.

## Measured

The machine was too crowded to time a wide job, so this has eight workers at parallelism 128 and 2,000 payments a second. Three brokers had their followers fetch every 60 ms, to make writes slow. That allows 85 fences at once in place of 32, and the ledger is tiny.
35f61899 was optimised, and the new build only lightly. They took turns, and four workers were killed in each run. Times are from the leader's decision.

| | the first task has its ledger | the last has | the median sink commits | the worst wait |
| --- | --- | --- | --- | --- |
| 35f61899 | 4.7, 4.6, 4.7 s | 5.8, 5.5, 5.8 s | 8.2, 7.0, 7.3 s | Not reported, 8.8, 9.6 s |
| Now | 3.6, 4.0, 3.6 s | 4.3, 4.7, 4.5 s | 6.3, 6.6, 6.9 s | 8.6, 9.4, 10.4 s |

So the fences gained a second, which is the first column, and the scans about 0.3 s, which is the way from there to the second. **The worst wait did not fall.** It includes the time until the decision, and the catching up of a slower build.
Every verdict was right in the five runs that reported. The first was cut off during its closing payments.

## What is left

None of this has run at 600 workers. By the parts above a rollback there should take about 2 + 3 + 7 + 1 s, after a wait of one for restarted workers. That is computed, and only just under the 15 s that are wanted.
