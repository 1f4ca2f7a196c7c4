# A tenth of the target

## The question

This was written before any machine was borrowed. One machine cannot answer it: there a replicated write has no network, a cut-off is only a signal, and all processes stall together.

**On brokers that are known to keep up, do 60 workers with default settings keep a payment's wait under 1 s through thirty faults, and what do they add to the brokers' own wait?**

| run | what it decides |
| --- | --- |
| The control | Whether these brokers and machines hold 250,000 payments a second for a minute with no wait over 0.5 s |
| Calm, and then thirty faults of workers and leaders | Whether the median and the p99 are under 160 and 350 ms, whether any fault costs 1 s, and whether sound workers are evicted |
| A frozen broker, and a forced rollback | Whether payments that do not touch that broker wait under 1 s, and the rest under 3 s. Which part of a rollback is slow even at this size |
| One worker on each machine | Whether fewer links and packets shorten the wait, as [the last run at the target](where-the-time-goes.md#what-to-speed-up-first) suggests |
| `--tolerate 2`, with two neighbours lost together | What the target's one setting costs |

Twenty machines are the fewest on which 60 workers have a core each, and 40 workers the fewest that use relays. The parallelism is 64, so that the default is local finality, as it is at the target.

## The run

It is one series at `35f61899`, with 250,000 payments a second and 1 to 7 GB of state. Twenty EPYC VMs of four cores had three workers each, beside six brokers of six cores with `--quick-brokers`. Kafka's controllers and etcd had three machines of their own.
Traffic crossed software tunnels, with a round trip of 2 to 3 ms. We left out the two brokers' and three workers' machines that did worst in a short trial. It took 64 core-hours, and `bench/results/tenth-scale.jsonl` ends with the reports.

**Every verdict was right, with rule 8 throughout, and nothing rolled back unless it was forced to. Most of the waits missed their goals.** The machines were noisy: their hosts took 11% of the workers' time, and in bursts of a few seconds 60 to 80% of one machine's.

| | goal | from when due | from the acknowledgement | |
| --- | --- | --- | --- | --- |
| The control, 60 s: median, p99 and worst | 500 ms at worst | 36, 212, 487 ms | 15, 113, 333 | met |
| Calm, 100 s | 160 and 350 ms | 180, 457, 1,828 | 152, 426, 1,810 | **missed** |
| Calm, 20 s of the next run | | 150, 243, 444 | 128, 218, 431 | |
| Thirty faults, 315 s | 1 s at worst | 186, 1,417, **5,128** | 159, 913, 4,759 | **missed** in eleven |
| A broker frozen for 15 s: payments that do not touch it | 1 s | 0.65 s at worst | | met |
| The others | 3 s | **4.0 s** | 4.0 s | **missed** |
| A forced rollback | | 5.5 s | 5.5 s | |
| Workers evicted with no fault of ours | 1 in ten minutes | 16 in seven minutes, in five episodes | | **missed** |
| `--tolerate 2`, calm for 45 s | | 173, 387, 1,018 | 150, 352, 1,004 | |
| Then three pairs of neighbours, each cut off together | | 0.69, 0.85 and 0.99 s | | |

The faults came ten seconds apart and lasted three. Each figure below is the worst wait, in seconds, of the payments that were due from about a second before the fault until four after it.

| fault | in the order in which they came |
| --- | --- |
| A workers' machine loses power | 0.95, **1.08**, **1.09**, 0.78, 0.73, **1.31**, 0.87, 0.81 |
| It is cut off | **1.06**, 0.79, **5.13**, 0.73, 0.71, 0.99, **1.45**, 0.92 |
| It is paused | 0.84, 0.81, **4.28**, 0.70, 0.81, 0.68, **1.07**, **2.58** |
| The leader is cut off, loses power and is paused, twice over | 0.92, **1.56**, 0.38, 0.71, 0.89, **1.21** |

## Why the waits missed

**Every miss had a machine whose host was taking over 40% of its time.** In the eight faults during which no worker's or broker's machine lost over 35%, the worst waits were 0.38 to 0.81 s. The calm seconds sort the same way.

| the most that a workers' machine lost in that second | calm seconds | median, p99 and worst, ms |
| --- | --- | --- |
| Under 30% | 7 | 160, 246, 396 |
| 30 to 45% | 32 | 171, 337, 616 |
| 45 to 60% | 54 | 186, 390, 1,154 |
| Over 60% | 17 | 187, 924, 1,828 |

That explains the misses but does not excuse them. The control's relays ran on the same machines, one of which lost a third of its time, and its worst wait was 0.49 s.

- **Tarn multiplies short stalls.** A machine that lost 60 to 80% never stood still for over 110 ms, yet payments waited 1.4 to 2.6 s, spread over every leg. We took it that each stall costs a whole period at every hop, but [the cause was checkpoints](starved-workers.md).
- **The evictions were right, but late and not lasting.** Each was of such a machine, three seconds or more into its burst, and the long waits ended with it. The machine was let in again within seconds, and one was evicted a second time.
  Most were reported as lost packets or unanswered messages, though those machines had sent no segment again: a processor that is taken away delays the kernel's acknowledgements too.
- **The 5.13, 4.28 and 1.56 s were one broker's.** Its machine lost 50 to 69% for half a minute, and the clients' own appends took up to 3.3 s. Kafka leaves a slow leader its partitions. A control that passes for one minute does not rule that out in the next five.
- **A frozen leader held its sinks for up to 2.2 s after it was replaced.** Kafka dropped the broker as a follower after 1.25 s, and had new leaders after 1.8 s. The eleven partitions of output that it had led resumed after 2.0 to 2.3, 2.9 to 3.0, or 3.8 to 4.0 s.
  We suspected the benchmark's reader, but the sinks' own longest delay was 3.93 s. We then suspected Tarn's questions to the frozen broker, which was wrong too.
  One machine showed the same steps with no engine: a follower that asks the new leader too early waits for `replica.fetch.backoff.ms`, which is a second, and no write is acknowledged meanwhile. At 100 ms, six such faults there cost 1.8 to 2.7 s in place of 2.5 to 4.0.

## Where the time goes

The columns are those of [the table for the target](where-the-time-goes.md#the-table). Recoveries count from the leader's decision, which came 0.24 to 0.5 s after a worker fell silent.

| phase | limit | half | 90% | last | computing, sending, disk, stolen, waiting, % | waiting for what |
| --- | --- | --- | --- | --- | --- | --- |
| Start | 0.05 s | 6.0 s | 6.0 s | 6.0 s | 1, 7, 0, 5, 86 | The leader: all had joined after 1.1 s. Two other starts took 5.0 and 3.1 s |
| A payment's path: each machine's median | 58 ms | 177 ms | 196 ms | 199 ms | 10, 21, 0, 10, 59 | The next period, three times |
| A checkpoint of 2.2 GB | 3.9 s | 11.2 s | 11.3 s | 11.3 s | 11, 24, 0, 10, 55 | Its own pace |
| A takeover of 21 tasks, among quiet machines | 46 ms | 176 ms | 193 ms | 193 ms | 12, 22, 0, 5, 60 | Round trips in a row |
| A takeover of 33 tasks, beside the slow broker | 46 ms | 2,229 ms | 2,970 ms | 2,970 ms | 12, 27, 0, 7, 54 | Kafka, for the replay's input and the first commit |
| A rollback | 0.21 s | 2.6 s | 2.7 s | 2.7 s | 13, 26, 0, 9, 52 | 1.2 s until the tasks were ready, and 1.3 s of replay. The leader had waited 1 s before it decided |

| mean ms | in all | due until acknowledged | until stamped | one shuffle | two shuffles, the commit and the reader |
| --- | --- | --- | --- | --- | --- |
| Control, typical | 36 | 20 | | | 17 |
| Tarn, typical | 180 | 29 | 16 | 38 | 98 |
| Control, slowest 1% | 256 | 142 | | | 114 |
| Tarn, slowest 1% | 704 | 29 | 79 | 179 | 417 |

So Tarn adds 144 ms, where it need add 22. One shuffle took 22, 27 and 126 ms at its 1st, 50th and 99th percentiles, although a write to the ledger took 12 ms and a round trip 3. From a sink's step until Kafka confirmed its output took 38 ms.
A payment cost 102 µs of CPU: 6 in steps, 44 elsewhere in the workers and their system calls, and 52 in the tunnels.

## A wrong guess: one worker on each machine

[The run at the target](where-the-time-goes.md#what-to-speed-up-first) named this as the cheapest way to fewer packets. It gained nothing here.

| | median and p99, ms | machines busy | stolen | workers' µs for a payment |
| --- | --- | --- | --- | --- |
| Three workers a machine, in two runs | 180 and 457; 150 and 243 | 32% | 11%; 6% | 50 |
| One, and so no relays, in two runs | 226 and 790; 175 and 506 | 30 to 31% | 13%; 18% | 43 |

The runs with one were the noisier, so it may be no worse. But the packets and the periods cost what they did. At 600 workers the saving in links would be larger, and that has not been run.

## The question for a second series

This was written before any machine was borrowed. Since the first series, starts and fences have been redone, slow hosts are [kept out](keeping-slow-hosts-out.md), the shuffle is new, and the brokers' followers retry after 100 ms. None of that has run on separate machines, and one machine has neither a replicated write over a network nor a host that takes one VM's time.

**With the same machines, load and thirty faults, do those changes meet the goals that the first series missed? And in the seconds in which they do not, what does a payment wait with no engine at all?**

The first series could not answer the second part, since its control ran at another time and stolen time comes in bursts. So a light control now runs beside the job: 300 payments a second through the same brokers, with a relay on each workers' machine.

## What the second series showed

[The results](../bench/results/tenth-scale.md) have both later series. Every verdict was right, and every goal was missed, mostly by more than before. The machines were noisier: in most seconds one to three VMs were losing about 60% of their time, for 20 to 60 s each.

**Replacing slow machines does not converge.** The control failed at 0.64 s. We replaced a client's machine and four relays', and it failed at 1.22 s. The client that we kept had lost under 9% in its trials, and now lost 39%.

**The light control tells Kafka's misses from Tarn's.** These are the calm 100 s, as median, p99 and worst in ms, from a sample.

| the most that a broker's VM lost in that second | seconds | Tarn | the light control |
| --- | --- | --- | --- |
| Under 20% | 29 | 162, 301, 537 | 30, 72, 165 |
| 20 to 35% | 10 | 192, 402, 585 | 40, 148, 232 |
| 35 to 50% | 10 | 227, 487, 733 | 57, 243, 320 |
| Over 50% | 51 | 600, 13,282, 15,520 | 246, 3,972, 6,464 |

- **A starved broker falls behind, and Kafka leaves it its partitions.** Each broker sent 45 MB a second, through a tunnel whose one thread took half a core. A VM that lost 60 to 70% sent only 38, so its backlog grew for most of a minute, and the clients' own appends took 15 s. Payments with no replica on it waited 1.6 s at most.
  We first suspected Kafka's fixed socket buffers, but those were already off. Four of the five faults that cost over 2 s came beside such a broker.
- **A starved workers' machine costs Tarn far more than it costs a relay.** At `--tolerate 2`, some such machine was a member in every second, and each second's worst wait was 0.7 to 1.9 s, where the relay on the same machines had 0.1 to 0.4. Just after two checkpoints it rose to 2.3 and 3.0 s.
  Such a VM answers a packet after 18 ms in place of 2, and has about a core and a half left, which is what three workers and their tunnel use. Payments pass three machines and their standbys, and every late hop costs a period.
- **The frozen broker's 3.8 s is partly the benchmark's.** The sinks' longest delay fell from 3.9 s to 2.2, as the followers' shorter retry had promised. Partitions of output that the broker had led were seen after 2.5 or 3.4 s, and the benchmark's reader asks who leads only once a second. We left the reader as it was.
  The light control's readers had one partition each, so they never asked, and waited for the whole freeze. In the third series they had two.

## The question for a third series

This was written after the second series, and before more machines were borrowed. That series missed for two causes: a broker's VM that loses 60% of its time cannot move a sixth of the bytes, and a workers' VM that loses as much is neither evicted nor cheap.

**Do twelve brokers of four cores, in place of six of six, ride out such a burst? And do paced checkpoints, with six cores for three workers in place of four, keep the waits near the control's?** Only these VMs show the bursts: a CPU quota on one machine starves a process, but not its kernel and its tunnel.

## What the third series showed

**Both helped, and the goals were still missed.** The hosts took more of the workers' time than ever, 17%. The machines and the build changed together, so no gain below belongs to one change.

| | second series | third series |
| --- | --- | --- |
| Calm seconds in which a broker lost over 50%: median, p99 and worst, ms | 600, 13,282, 15,520 | 200, 453, 846 |
| The worst wait around a checkpoint, beside a workers' machine that loses 60% | 2.3 and 3.0 s, at `--tolerate 2` | 1.0 s over four checkpoints, at `--tolerate 1` |
| Faults that cost over 1 s, and over 2 s | 20 and 5 | 12 and 4 |

| miss | cause |
| --- | --- |
| The calm median, 190 ms against 160 | Tarn added 158 ms to the light control's 32, where the goal leaves it about 125. One workers' machine lost 60% for the whole 100 s. A shuffle took 28 ms by the median, and 73 at the 90th percentile, so a tenth or more of them took three periods. Tarn added 132 ms in the second series' quiet seconds, so quiet machines would only just meet the goal |
| Three faults of 2.5 to 3.6 s | One broker lost 66 to 69% for half a minute, and the light control waited 0.9 to 2.1 s. With half the bytes, a broker falls behind from about 65% in place of 55% |
| One fault of 7.1 s, with a rollback | Two workers of a VM that was losing 79% were evicted, and 0.13 s later we cut another machine's power. That is two hosts at `--tolerate 1` |
| Eight faults of 1.0 to 1.9 s | Each came while a workers' machine lost 52 to 66%, where calm seconds already had waits of 0.4 to 0.9 s. The light control waited under 0.41 s in seven of them, so these are Tarn's. Detection took 0.24 to 0.49 s, and most takeovers 0.15 to 0.6 s more |
| The frozen broker's 3.7 s | The light control waited 3.8 s, and the clients' own appends 3.2. The sinks' longest delay was 2.7 s |
| Eight evictions with no fault | Four were of VMs that were losing 63 to 79%. The other four were false: a machine that had been cut off was let in, and evicted again about a second after its return, for the packets that the cut had lost. That has been mended since, but not run on such machines |

**What stands in the way.** A payment costs 120 µs of CPU, of which 7 are steps and 68 lie outside the workers, in the tunnels. A machine sends 8,000 packets a second, and each must wake a processor that its host may not run for 20 ms.
So fewer hops and packets would help, and faster steps would not. Evicting by stolen time was tried on the second series' readings, and would have needed four to ten evictions a minute.
The target was not run, since it has ten times as many such machines, and tenth scale had not passed.
