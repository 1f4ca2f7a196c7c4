# The target

The target is 2,500,000 payments a second on 600 workers, with no wait above two seconds through a fault. Until these runs, only [a build that was dropped](#earlier-builds-that-were-dropped) had held that rate, and it missed the two seconds in four faults of six.

**Two runs have carried the rate with every answer right and no rollback, and both missed the waits.** In [the first](#d-600-workers), three faults of ten cost more than two seconds, and the worst 5.0.
[The last](#the-last-runs) had a shorter median and a far longer tail: payments waited 13.1 s with no fault, while Kafka was slow.

## Questions that one machine cannot answer

On one machine a write to the ledger has one replica and no network, all processes stall together, and a cut-off is only a signal. These questions were written down before any cluster was borrowed.

| run | size | question |
| --- | --- | --- |
| A | 60 workers on 20 machines, six brokers | Does an eviction after 250 ms keep every wait under 1.5 s through thirty faults? Does it evict sound workers? |
| B | the same | What does local finality gain or cost when each shuffle waits for a replicated write? Do both rules keep every answer, rule 8 included, when the leader, a broker, or two neighbours at `tolerate` 2 fail? |
| C | the same | Can a worker afford 59 links without relays, and does that shorten the wait? |
| D | 600 workers on 200 machines | Does the job hold 2,500,000 payments a second for five minutes, and what do ten faults cost then? How many payments does one silent machine delay? |

One more was added when D had ended, before its machines were given back: does global finality have shorter calm waits at that size?

These were written down before the last two runs, after [takeovers](a-wide-takeover.md), [evictions](false-evictions.md) and [the brokers' load](fewer-requests.md#at-the-target) had been worked on.

| run | size | question |
| --- | --- | --- |
| A, last | 60 workers on 20 machines | Is every verdict right through ten faults, the leader's cut-off among them? Are takeovers shorter with a real network and replicated writes? One crowded machine varies more than the gain |
| D, last | 600 workers on 200 machines | Are sound workers still evicted, and does the leader's cut-off still stop the output? Neither happened on 20 machines. Does a write fit its period when the brokers have room, and what are the waits then? |

## Tenth scale

Twenty EPYC VMs of four cores had three workers each, beside six brokers of four cores, at 250,000 payments a second. Traffic crossed software tunnels with a round trip of 2 ms.
**The machines were disturbed.** Their hosts took 7 to 15% of the workers' time, and a fifth to three fifths of the worst machine's. The brokers lost 3 to 14%.

In twenty runs every verdict was right and nothing rolled back. They took 62 core-hours. `bench/results/tenth-scale.jsonl` has the reports. The commit is `73ceaf80` unless a row names another.

### A: thirty faults

Under global finality, twelve cut-offs, twelve pauses and six power losses struck machines at random, about every ten seconds. **The worst wait was 1.37 s**, and no sound worker was evicted. In the 40 calm seconds afterwards the median was 198 ms and the p99 340.
The power losses were silent too, since their resets came after the eviction.

### B: local finality and global

Rule 8 was checked in each of these four runs.

| worst wait, s | local | global |
| --- | --- | --- |
| A machine is cut off, paused, loses power, is paused | 1.04, 0.98, 1.06, 1.03 | 1.02, 1.01, 1.05, 0.80 |
| The share of payments that those delayed by 250 ms | 34, 28, 35, 30% | 100, 100, 100, 99% |
| The leader loses power | 0.42, as without a fault | 0.83 |
| Two neighbours at `tolerate` 2: cut off together twice, and killed once | 1.21, 1.27, 0.94 | 1.25 at most, with a cut-off of the leader too |
| A broker is frozen for 8 s | **10.7** | **11.4** |

The neighbours were the pairs of machines that shared the most tasks. The two kills of a pair were 0.1 and 0.2 s apart.

- **Local finality narrows who waits, and shortens no worst wait.** From the eviction until the frontier moved took 340 to 410 ms, against 135 in the one global takeover whose timeline we have. The seals' stages pass from the sinks back to the sources.
- **One local run had a wait of 3.06 s with no fault,** and one global run 1.74 s. In the first, a few per cent of payments fell further behind for seven seconds and then caught up, while the median stayed at 230 ms. One machine was losing half its time then. We take that for the cause, but traced nothing. It was not evicted.
- **A frozen broker stops three quarters of the payments** under either rule, since their input or output has a replica there. Under local finality the rest waited 0.5 s at most during the freeze. Under global finality, the backlog afterwards got one sound worker evicted.

### B and C: the calm waits

Each figure is one run of 17 to 22 s. The two rules ran in turn.

| median and p99, then the mean ledger write, in ms | local | global |
| --- | --- | --- |
| Defaults: a period of 10 ms | 198, 1,270; 13.6 | 201, 371; 10.3 |
| The same again | 226, 434; 16.3 | 243, 733; 11.2 |
| `tolerate` 2 | 226, 479; 12.7 | 256, 522; 13.4 |
| A period of 22 ms and a tick of 30, as that build had at 600 workers | 279, 520; 15.8 | 255, 404; 10.9 |
| No relays, and so a period of 24 ms | 196, 363; 13.2 | 218, 354; 11.9 |
| No relays, at 11 ms | 242, 594; 21.2 | 264, 449; 15.3 |
| [In phase](in-phase.md), `0da518e1` | 166, 320; 10.9 | 193, 367; 10.8 |
| The same, with `--flush-interval 1ms` | 219, 602; 14.5 | 209, 387; 15.8 |
| The same, with `--tick-interval 36ms` | 229, 713; 13.8 | 178, 340; 11.7 |

Neither rule wins. Local finality had the lower median in six pairs of nine, and the higher p99 in six. The minute in which a run fell mattered more than the rule.

**The replicated write is what holds local finality back.** A payment waits for four of them in a row, which is 44 to 85 ms, and the period must be long enough to hold one. An earlier trial wrote to three unreplicated partitions in 5 to 7 ms, and had medians of 113 to 176 ms on like machines. That ledger is not built.

Sixty workers do as well without relays as with them. But they cannot afford a short period on 59 links: the packets rose from 4,300 to 6,600 a second, and the waits rose too. So `auto` stays at 40.

### A again, with the build for D

The cadence and the rule for evictions had changed by `a228dc74`. So ten faults were to be struck at tenth scale first, under local finality. **Neither of two tries passed whole.** They took 25 core-hours, and `bench/results/tenth-scale.log` has both.

| try | verdicts | waits |
| --- | --- | --- |
| First | All 33.5 million right, with rule 8 from second 80 on, and no rollback | **Failed.** Two faults cost 1.18 and 0.93 s. From second 106 the waits rose to **20 s**, and the judge ended the load |
| Second: the same plan on other machines | **Unchecked.** The machines were given back before the report, at the limit of the budget | Ten faults cost 1.49 s at most, with no rollback and no false alarm |

The cause of the first is not proven. It points to one broker: the clients' own appends took up to 14 s, while ledger writes took 18 ms and the job's requests fell. One broker lost a third of its time. Payments with no replica on the first broker waited 5 s, against 13 to 20.
We went on to D because one try had shown the answers and the other the waits.

## D: 600 workers

This is one run of `a228dc74`, with `--finality local` and otherwise the defaults, at parallelism 512 with the wide workload. It had 200 VMs of four cores with three workers each, 30 brokers of four cores, 13 clients' machines of eight, and five for MinIO. The state was only 6 GB.
**The machines were sorted first,** by the time that their hosts took in a trial of eight seconds. The calmest 32 became coordinators and brokers, and the worst ten got no worker. Even so, workers lost 6% of their time, and one machine 37%.

The reports are in `bench/results/target.jsonl`, and the judge's lines in `target.log`. The last step's `kafka_per_second` there is about twice too high: the judge took any counter that fell for a new process's. With the comparison below it took 300 core-hours.

| | the dropped build | bar | D | |
| --- | --- | --- | --- | --- |
| 2,500,000 a second | 180 s | 300 s | 300 s with ten checkpoints, and 130 s more with faults | met |
| Verdicts | 782 million, right | | 1,133 million, right | met |
| Rollbacks | 0 | 0 | 0 | met |
| Brokers | 35 | 30 | 30 | met |
| Recovery bytes for each payload byte | 0.11 | 0.2 | 0.135 | met |
| Median and p99 wait | 373 and 614 ms | 200 and 350 | 369 and 745 | **missed** |
| Worst wait over the faults | 3.0 s | 1.5 | 5.0 | **missed** |
| Payments that one silent machine delays | all | 10% | 7 to 25% | **missed** in six faults of eight |

Rule 8 was checked only for the last 130 s, which had all the faults. The whole output would have taken 25 GB of each broker's 24.

| second | fault | worst wait, s | payments delayed by 250 ms |
| --- | --- | --- | --- |
| | none: the median of the 300 calm seconds | 1.22 | 5% |
| 343 | power loss | 1.61 | 9% |
| 357 | cut off | 1.69 | 7% |
| 368 | pause | 1.69 | 13% |
| 383 | **the leader is cut off** | **5.01** | 99% |
| 395 | power loss | 1.99 | 25% |
| 408 | cut off | 1.80 | 11% |
| 420 | pause | **2.40** | 21% |
| 432 | the leader's power | 1.49 | 9% |
| 445 | cut off | 1.73 | 12% |
| 457 | power loss | **2.09** | 12% |

Each row is of the payments that were due from the second before the fault until two seconds after it.

### Why the waits missed

- **Kafka was slow at this load.** The brokers' machines were 72% busy, and half of that was outside Kafka's process. A ledger write took 27 ms, against 11 to 16 at tenth scale, and 17 on the dropped build's 35 brokers. In a usual second, some client's append took 400 ms.
  A write of 27 ms does not fit a period of 30, so we take it that most shuffles took two periods. No payment was traced. We had chosen 30 brokers to meet that bar, and had expected about 20 ms.
- **Sound workers were evicted: 45, of which 18 in the calm five minutes.** Those 18 were on four machines whose hosts took 33 to 63% of their time in bursts. Other workers' complaints added up to the 200 ms that the leader allows. The job was protected for 93% of the calm time,
  and the worst calm wait was 2.17 s. The dropped build evicted nobody in 180 s. This run cannot say whether those evictions shortened any wait.
- **The leader's cut-off spread over the machines gradually.** The leader heard 518 of 600 workers and still reached etcd, so it evicted nine sound ones. The spare led only 1.6 s later. Nearly all output stopped meanwhile, although local finality needs no leader in a settled epoch.
  The backlog then took four seconds to pass. At tenth scale the same fault delayed nobody.
- **A takeover takes 400 to 600 ms after the eviction,** of which 200 to 400 pass until the new primaries have their 512 consumers' answers.

### Which finality

After D, the same machines ran 2,500,000 a second for 30 s under global finality, with no fault. Every verdict was right.

| 600 workers, one run each | local, 300 s | global, 30 s |
| --- | --- | --- |
| Median, p99 and worst wait, ms | 369, 745, 2,165 | 733, 1,581, 3,441 |
| Sound workers evicted | 18 | 24 |
| A worker's packets a second | 4,800 | 8,100 |

Each of those evictions stopped all output, so the two effects cannot be told apart. Still, local finality won clearly on 200 machines, and tied on 20. Nothing between was run, so the advice to use it from about 100 is a guess.
It was [not the default](local-finality.md#why-it-was-off) at any size then.

## The last runs

These ran `c0494ee6` with `--finality local`, in a release build with 16 code units for every crate. The set-up differed from D's in two ways besides the code: each broker had six cores, and the topics' replicas lay [in a ring](fewer-requests.md#at-the-target).
So no difference below can be put down to one change.

### A, last

Sixty workers on 20 machines carried 250,000 payments a second through six brokers. With the try below, that took 28 core-hours. All 31.5 million verdicts were right, with rule 8 from second 10 on. Nothing rolled back, and no sound worker was evicted. The median wait was 158 ms and the p99 471, faults included.

| fault | worst wait, s |
| --- | --- |
| Three losses of power | 0.86, 0.65, 0.63 |
| Two pauses | 0.73, 0.71 |
| Three cut-offs | 0.72, 0.66, **1.82** |
| The leader is cut off, and the next loses power | 0.51, 0.65 |

The 1.82 s came four seconds after that takeover had ended, while Kafka took 0.8 s to acknowledge input. In the five takeovers whose timelines were kept, the frontier moved after 85 to 174 ms, where it had taken 340 to 410.

**A first try on those machines is recorded as incorrect.** Its load ran out before we had struck a fault, or lifted the limit on the output's size. So Kafka had deleted what rule 8 was to read again, which the clients' errors and a broker's files showed. No other rule was broken in its 55 million verdicts.
It had a wait of 1.47 s with no fault, again beside an append of 0.8 s. For 15 s it gave each broker D's load, and a ledger write then took 11.5 ms. From that we chose thirty such brokers.

### D, last

The size, the steps and the order of the faults were D's. The machines were sorted again, but few could be left out. Their hosts took 4% of the workers' time, and 5% of the brokers', or 15% of the worst broker's. The state was 5 GB. It took 291 core-hours.

| | bar | D | D, last | |
| --- | --- | --- | --- | --- |
| 2,500,000 a second | 300 s | held | Carried for 430 s, but with waits too long for the judge to call it held | **missed** |
| Verdicts, with rule 8 for the last 130 s | | 1,133 million, right | 1,133 million, right | met |
| Rollbacks | 0 | 0 | 0 | met |
| Recovery bytes for each payload byte | 0.2 | 0.135 | 0.126 | met |
| Brokers | 30 of four cores | 30 of four | 30 of six | **missed** |
| Calm median and p99 wait, ms | 200 and 350 | 369 and 745 | 295 and **2,671** | **missed** |
| Worst calm wait, s | | 2.17 | **13.1** | |
| Worst wait in the 130 s of faults, s | 1.5 | 5.0 | 3.8 | **missed** |
| Payments delayed around a worker's fault | 10% | 7 to 25% | 7 to 31%, and 10% in a usual calm second | **missed** |
| Sound workers evicted: calm, and in all | | 18, 45 | 14, 14 | |
| A ledger write, ms | | 27 | 19 | |
| Kafka's slowest acknowledgement of input while calm, s | | 1.4 | **10.9** | |

| second | fault | worst wait, s | from the assignment until sealed, and the first commit, ms |
| --- | --- | --- | --- |
| | none: the median of the 300 calm seconds | 1.87 | |
| 343 | power loss | 1.87 | 271, 476 |
| 356 | cut off | 1.91 | 221, 502 |
| 369 | pause | 1.58 | 345, 414 |
| 383 | **the spare coordinator** is cut off | **2.21** | |
| 395 | power loss | **2.36** | 344, 893 |
| 408 | cut off | **2.80** | 430, 439 |
| 421 | pause | 1.46 | 269, 373 |
| 433 | the leader's power | **3.25** | |
| 447 | cut off | **2.20** | 272, 439 |
| 460 | power loss | 1.47 | 371, none seen |

The waits are counted as D's were. The last column is from the workers' logs, whose clocks may be 50 ms off, and gives the last task's times.

- **The tail followed Kafka.** A second's worst wait and its slowest append of input had a correlation of 0.96. Those appends go from the clients straight to the brokers, and in a usual second one took 0.76 s.
  So these rows say little about what a fault costs. The 3.8 s was of payments due four seconds before the leader lost power.
- **The cause is not proven.** Payments with no replica on the first broker waited 5.8 s at most. Leaving out the second or third gave 9.2, and any other 13.1. The first broker was the suspect in [an earlier failure](#a-again-with-the-build-for-d) too.
  It is a controller, and the first address that every client is given. The ring may also have made things worse, since one fetcher then carries all of a leader's partitions. And Tarn's own requests are much of the brokers' load.
- **The leader's cut-off was not tested at this size.** We had started one coordinator first and aimed the fault at that one, but the other took the lead while the job was starting. The budget allowed no second run.
- **Sound workers are still evicted.** All 14 went between seconds 228 and 281, on four machines, while the job was seconds behind.
- **Takeovers are shorter, but their sinks are no earlier.** Gathering took 155 ms after the assignment by the median, against 216. The first commit came about as late as before, so the sink's open is probably the next thing to shorten.

The question that is left is whether Tarn keeps the two seconds at this size on brokers that keep up. A next run should first load the brokers alone, and replace any that are slow. [The next](where-the-time-goes.md) did the first, and traced its payments.

## Earlier: builds that were dropped

After `83b3822` a line of work aimed at the required scale: batches that grow after a fault, sending in step with ticks, detours round silent links, a cheaper
change of leader, and a cheaper cache. It was not finished, and **it is not in this code**. Three fixes were kept from it (protocol-5, protocol-9 and kafka-20
in [`bugs/`](bugs)). Its runs are recorded here because their misses are not known to be mended. Of the commits below, only `35d65e0`, `eb81f91` and `8a36e6d` are in this history.

### 600 workers

At `30cd136`, 600 workers on 200 machines carried 2,500,000 payments a second through 35 brokers, with 10 million cards. The median wait was 373 ms, and the p99 614.
Six faults caused no rollback, and all 782 million verdicts were right. **Four of the six missed the two seconds.** It was run once: `bench/results/target.jsonl` and `target.log`.

| fault | output stood still, s | Kafka's slowest acknowledgement of input | the worst wait |
| --- | --- | --- | --- |
| power loss | 0.6 | 0.43 | 1.91 |
| cut off | 0.9 | 1.17 | **2.74** |
| pause | 0.9 | 0.48 | **2.03** |
| the leader's power | 1.2 | 1.04 | **3.01** |
| power loss | 0.5 | 0.43 | 1.89 |
| another, 6 s later | 0.8 | 1.23 | **2.26** |

The long waits came after output had resumed. Each sink sent its whole backlog at once, and the slowest broker was then full, while the workers' machines were 40% busy.
That run had little state. Neither 8 TB nor 1,000 machines has ever been tried.

### Thirty machines, with 4 GB a worker

A third of the state was in memory. Nine faults cost 1.0 to 1.6 s, and **one 2.76 s**: two links between sound machines went silent just after an eviction, and the leader would not
evict another worker on a guess. Five sound workers were evicted in 13 minutes of faults, and protection took 2 to 41 s to return. In the run's last incident two workers were evicted, the job rolled back, and payments waited 11.9 s. The report is the last in `bench/results/large-state.jsonl`.

### Eight workers on eight cores

These ran on quiet 32-core EPYC VMs, with ten faults each. Every verdict that was checked was right. The reports are in `bench/results/recovery-quiet-machine.jsonl`.

| scenario | payments a second | commit | faults over 2 s | the worst wait, s |
| --- | --- | --- | --- | --- |
| `neighbours` | 495,002 | `35d65e0` | 0 of 30 | 0.75 |
| | | `eb81f91` | **9 of 30** | **6.53** |
| | | `9c55154` | 0 of 10 | 1.26 |
| `crash` | 767,792 | `35d65e0` | 0 of 30 | 1.26 |
| | | `eb81f91` | **1 of 30** | **2.05** |
| | | `9c55154` | **6 of 20** | **8.78** |
| | | `78b3aaf`, on another VM | 0 of 20 | 1.81 |
| `silence` | 767,792 | `78b3aaf`, `22007ba`, `a0fdb42` | **None of three runs ended, so none was checked** | **14** |

In each miss of the first two, output resumed within 0.6 s, and the job then fell behind while standbys were copied, with its cores all but full.

- **The misses of `eb81f91` apply to this code.** A worker that returns [is sent the rows that have changed](returning-copies.md), and each primary gives that 2 ms in every poll, whatever is
  waiting (`RESENDING_TIME`). That took 0.7 of a core. `9c55154` gave those rows only the time that is left for upkeep, which ended the misses of `neighbours`.
- **`silence` outgrew its disks** of 4 GiB a worker. On one that was full, 2 GB were local copies of checkpoints, and no checkpoint completed that would have freed them. Its peak
  was not searched for, so the rate may have been well over 70% of it.
- To put off checkpoints while standbys are missing did not help, and nor did closing idle connections to Kafka. Both were guesses.
