# The target, and other runs of builds that were dropped

After `83b3822` a line of work aimed at the required scale: batches that grow after a fault, sending in step with ticks, detours round silent links, a cheaper
change of leader, and a cheaper cache. It was not finished, and **it is not in this code**. Three fixes were kept from it (protocol-5, protocol-9 and kafka-20
in [`bugs/`](bugs)). Its runs are recorded here because their misses are not known to be mended. Of the commits below, only `35d65e0`, `eb81f91` and `8a36e6d` are in this history.

## 600 workers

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

## Thirty machines, with 4 GB a worker

A third of the state was in memory. Nine faults cost 1.0 to 1.6 s, and **one 2.76 s**: two links between sound machines went silent just after an eviction, and the leader would not
evict another worker on a guess. Five sound workers were evicted in 13 minutes of faults, and protection took 2 to 41 s to return. In the run's last incident two workers were evicted, the job rolled back, and payments waited 11.9 s. The report is the last in `bench/results/large-state.jsonl`.

## Eight workers on eight cores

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

## Questions that one machine cannot answer

On one machine a write to the ledger has one replica and no network, all processes stall together, and a cut-off is only a signal. These questions were written down before any cluster was borrowed.

| run | size | question |
| --- | --- | --- |
| A | 60 workers on 20 machines, six brokers | Does an eviction after 250 ms keep every wait under 1.5 s through thirty faults? Does it evict sound workers? |
| B | the same | What does local finality gain or cost when each shuffle waits for a replicated write? Do both rules keep every answer, rule 8 included, when the leader, a broker, or two neighbours at `tolerate` 2 fail? |
| C | the same | Can a worker afford 59 links without relays, and does that shorten the wait? |
| D | 600 workers on 200 machines | Does the job hold 2,500,000 payments a second for five minutes, and what do ten faults cost then? How many payments does one silent machine delay? |
