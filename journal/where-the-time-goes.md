# Where the time goes at the target

[Two runs](the-target.md) have carried 2,500,000 payments a second on 600 workers, and neither can say where its time went. No payment was traced, and nothing ran
through the same brokers without the engine. This page has one run that can.

**The machines mostly waited for each other, and computed little.** A typical payment took 483 ms, which is four times the limit. The job's steps were 8% of what its machines did, and moving packets was most of the rest.
The slowest payments followed machines whose hosts took a third of their time. A rollback took 41 s, about a hundred times its limit. All 348 million verdicts were right.

## The question

This was written before any machine was borrowed. One machine cannot answer it: there a replicated write has no network, 600 workers do not fit, and all processes stall together.

**At 600 workers and 2,500,000 payments a second, how much of a payment's wait is Tarn's, what do the machines wait for, and which are last in a start, a checkpoint, a takeover and a rollback?**

| run | size | what it decides |
| --- | --- | --- |
| A rehearsal | 16 workers on four machines, and three brokers | Whether the plans, the faults and the table work on separate machines |
| The control | 16 relays, 30 brokers and the full rate | What Kafka and these machines cost with no engine |
| Calm, and then faults | 600 workers at parallelism 512, with small state | What Tarn adds, and whether its machines are busy, waiting, or held up by a few |
| A rollback | The same | What a rollback takes at this size, where none has been seen |

## The run

It is one run of `64366927` in the release profile, at **full size but with small state**: 600 workers, parallelism 512, 2,500,000 payments a second, and 8 GB in place of 8 TB. Its only setting was `--finality local`.
There were 150 VMs of four cores with four workers each, 30 brokers of six cores, 13 clients' machines of eight, and four for MinIO. Kafka's controllers had machines of their own, and etcd shared three of the clients'.

These EPYC VMs are not a real network. Traffic crosses software tunnels that use the VMs' own cores, and one loop took from 34 to 105 ms on different machines. We left out the six that lost most time in a trial.
Even so, **the hosts took 10% of the workers' time and 11% of the brokers',** against 4 and 5% in the run before. Five brokers and 17 workers' machines lost over a fifth.

```text
both:    --parallelism 512 --wide --quick-brokers --kafka-set leader.imbalance.check.interval.seconds=10 --record --long-wait 1s
control: --relays (16 of the workers' machines) --steps 300000:12s 1000000:8s 1800000:6s 2500000:12s 2500000:20s --no-reread
job:     --steps 300000:6s 1000000:5s 1800000:4s 2500000:8s 2500000:70s 2500000:55s --reread-from 6 --backlog-limit 30s -- --finality local
```

The brokers' heap of 2 GB was reserved from the start. The 70 s had no fault. In the last step a machine lost power, one was paused, the leader was cut off, and then two machines that shared 16 tasks lost power together.
Rule 8 was checked for that step. `bench/timing/table` made [the full tables](../bench/results/time-table.md), and `target.jsonl` and `target.log` beside them have the reports. With the rehearsal and a failed start, it took 205 core-hours.

## The table

Shares are of the cores' time on the workers' machines that took part, until 90% had finished. *Computing* is the workers' own code. *Sending* is all other busy time, in the kernel and the tunnels. *Stolen* is what the hosts took.

| phase | limit | half | 90% | last | computing, sending, disk, stolen, waiting, % | waiting for what | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Start, until all tasks are live | 0.09 s | 15.7 s | 15.7 s | **16.1 s** | 2, 9, 0, 6, 83 | The leader: all had joined after 2.6 s, and half had their tasks ready only after 14.3 s. The job was protected only after 26 s, while etcd was overrun | No tail: all waited for the same thing |
| A payment's path: each machine's median | 118 ms | 476 ms | 682 ms | **805 ms** | 16, 36, 0, 9, 39 | The next period, the ledger and Kafka. See the legs below | Slower machines, but not their own: 18 of the last five's 20 partitions had a replica on a broker that lost 29% or more |
| Payments: the typical one, and the slowest 1% | 118 ms | **483 ms** | | **3,506 ms** and more; 14.0 s at worst | The same | The same | Slower machines: 83% had passed one broker or one client's machine, as 25% of all payments did. Those lost 38 and 39% of their time |
| A checkpoint of 8.2 GB | 5.9 s | 19.8 s | 22.6 s | **22.8 s** | 16, 35, 0, 9, 40 | Its own pace, which spreads it over the interval | No tail. The next took 16.0, 16.4 and 16.5 s |
| A takeover of 20 tasks, after a pause | 82 ms | 658 ms | 967 ms | **967 ms** | 18, 41, 0, 4, 37 | Round trips in a row: gathered after 216 ms, replayed after 551 and sealed after 652, by the median | More work: the heirs of sinks, which first committed after 919 to 967 ms |
| A takeover of 46 tasks, after a loss of power | 82 ms | 1,871 ms | 1,887 ms | **1,962 ms** | 19, 42, 0, 8, 31 | The same: 534, 1,057 and 1,871 ms | A second fault: a slow machine had been evicted 0.7 s before, and the times count from that |
| A rollback of 20 s of load | 0.43 s | 40.7 s | 40.9 s | **41.4 s** | 9, 29, 0, 8, 54 | 14 s for the leader, 5 s for states and the ledger, 16 s of replay, and 5 s until the first commit | Waiting for others: states were ready after 19.7, 23.7 and 28.7 s, and every machine's replay ended within 0.1 s |

Recoveries count from the leader's decision. Detection took about half a second more. Only five and 13 machines took part in those takeovers. Over all ten that ran to their end, the last machine took 0.5 to 2.2 s.

**How the limits are counted.** The control measured a payment's way through Kafka alone at 78 ms, an acknowledged write of input at 36 ms, and a round trip at 2.5 ms. So they are the limits of these brokers and tunnels, and not of better ones.

- A payment: the control, three hops, and one write to make its decisions durable.
- A takeover: four round trips and two writes. A start adds two round trips.
- A rollback: a takeover, and 50 million payments at the 1.38 µs of a model of Kestrel that was written by hand for one thread, on 600 cores. Reading the state is left out.
- A checkpoint: its size, over four disks at the best rate that one of them showed.

### A payment's legs

| mean ms | in all | due until acknowledged | until stamped | one shuffle | two shuffles, the commit and the reader |
| --- | --- | --- | --- | --- | --- |
| Control, typical | 79 | 43 | 1 | | 35 |
| Tarn, typical | 482 | 78 | 19 | 108 | 277 |
| Control, slowest 1% | 803 | 235 | 3 | | 565 |
| Tarn, slowest 1% | 5,062 | 1,048 | 1,257 | 143 | 2,614 |

From the acknowledgement, the median and the p99 were 397 and 2,982 ms, and the control's 32 and 401. The control's worst wait was 1.7 s, so these brokers alone miss the 0.5 s that we wanted of them.

- **A shuffle is meant to take one period of 30 ms, and took about three.** Only 12% took one, 30% took two, and 33% four or more.
  A write to the ledger took 27 ms on average, where a period leaves it 26. A round trip took 5 ms, and 51 at the p99, where the pacer allows 2 ms for a hop.
- From a sink's step until Kafka confirmed its output took about 77 ms by the median, and 170 by the mean.
- The 15% of payments whose brokers, client and sink all lost under 15% still had a median of 383 ms and a p99 of 1,307. So slow machines at the ends explain a quarter of what Tarn adds to the median.
- Hardly a packet was lost: the median machine sent no TCP segment again. No role waited for its disk for more than 1% of the time.

### What a payment costs its machines

| µs of CPU | |
| --- | --- |
| Outside the workers: tunnels and interrupts | 69 |
| The workers' system calls | 17 |
| The event loop, outside steps | 21 |
| Steps, which hold all of the job's own code | 10 |
| The workers' other threads | 7 |
| In all, against the model's 1.4 | 123 |

A worker sent 5,500 packets a second, which is 1.3 for each payment. **The event loops waited for a core for longer than they ran,** 48 µs against 44, although 39% of the cores' time was idle.
We take it that this is the phase: four workers and the tunnel all want the four cores in the same few milliseconds.

## What to speed up first

1. **The shuffle: fewer packets, and no wait for a period.** Three of them are about 300 of the 400 ms that Tarn adds, if all are like the one that was timed, and packets are up to 70% of the CPU. The cheapest trial is one worker on each machine, which has a quarter of the ledger's writes and an eighth of the links (computed).
   At today's 44 µs its event loop would be 73% busy, so if fewer packets do not lower that, a host's workers must share their links instead. Then let a frame go on when it is released, and not in the next period.
   Faster steps could save at most 8% of the CPU at this width, and a few milliseconds of the wait.
2. **The rollback and the start,** which share a cause. For 14 s of the one and 11 s of the other, the workers were idle. The leader then fences 1,536 sinks, 32 at a time; that is read from the code, and was not timed. Each worker could fence its own.
   Then every sink reads the job's record from etcd at once. The coordinators' writes to it then failed, and the lead changed hands three times in each. One read for each worker, of the owner alone, would do.
3. **Keep a slow machine out.** In the calm 70 s, 26 workers were evicted from four machines that were losing 53 to 79% of their time. Those evictions had good cause. But the machines were let back in within seconds, one of them four times, and the job was protected for only 40% of the time.
4. **The takeover's round trips,** at 6 to 27 times the limit, and then the sink's open.
5. **The slowest 1% needs sound brokers first.** The control's had one broker in common too, in over 90% of cases. With `--quick-brokers`, followers were dropped 218 times in the calm 70 s, but a slow leader keeps its partitions.

Checkpoints and disks need nothing while the state is small.

## What failed, and wrong guesses

- **That two cores are enough for etcd.** With its members on three such machines, beside Kafka's controllers, the job never started. From when the sinks opened, requests timed out and were sent again, and those machines were still 75% busy when we gave up after 100 s.
  On machines of eight cores it started. The lost time cut the calm from 95 s to 70, and put the rollback in the same run.
- **That four workers fit on four cores,** since the machines had been 41% busy with three. They were 52% busy, and the median was 483 ms against the last run's 295. The hosts, the commit, the ring and the brokers' settings differed too, so this run cannot say which did it.
- **That evictions at this size come from lost packets.** Here each one that no fault of ours caused, up to the leader's cut-off, was on a machine that was losing over half its time.
- **The faults' own waits cannot be told from the noise.** Payments that were due around the loss of power, the pause and the leader's cut-off waited up to 5.2, 2.5 and 2.6 s, and calm seconds were often worse. The rollback's worst wait was **51 s.**
