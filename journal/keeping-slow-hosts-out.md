# Keeping a slow host out

## The problem

In 70 calm seconds [at 600 workers](where-the-time-goes.md), 26 workers were evicted from machines whose hosts took 53 to 79% of their time. Each eviction had good cause. But a worker was kept out for two seconds, and twice as long each time,
so one machine was let in four times, and the job was protected for 40% of the time. A host's workers also went in two or three epochs, 50 ms to 7 s apart, each with a takeover of its own.

A run of 60 workers on 20 such machines showed the same. One machine was let in within 4 s while it was still losing 66% of its time, and went again.

## Options

| option | verdict |
| --- | --- |
| Ask the worker whether it is well again | It has no work while it is out, so it loses no time, and its peers ask it nothing |
| Go by the kernel's count of stolen time, to evict sooner and to let in later | Turned down by the figures below. It also sees nothing of a noisy neighbour in a container |
| Longer waits for every job | A job of three hosts has no standby to spare while one is out |
| **A wait that grows with the number of hosts** | Chosen. A return risks a stall of the whole job, whatever its size, and brings one host's share of the capacity |

These are the seconds of that smaller run's first four minutes in which no broker lost over 35%, by the most that any worker's machine lost. Waits are of a sample of payments.

| stolen | seconds | the median second's worst wait | the worst |
| --- | --- | --- | --- |
| 20 to 40% | 31 | 0.3 s | 1.3 s |
| 40 to 50% | 49 | 0.34 s | 0.9 s |
| 50 to 60% | 51 | 0.43 s | 1.3 s |
| 60 to 70% | 22 | 0.49 s | 1.7 s |
| Over 70% | 3 | 1.2 s | 1.2 s |

Some machine lost half its time in half of those seconds, mostly with no harm, and a takeover costs 0.7 s. So stolen time would evict far too often. The spells lasted up to 20 s, which is why two seconds were too few.

## The rule

A job with ten hosts or more keeps a host out for a second for each host that it has. That doubles with each failure in five minutes, up to 150 s.

| part | why |
| --- | --- |
| Only for faults that only work would show: slowness, broken links, deafness and lost packets | A lost broker or a full disk is known to be over by the worker's own word |
| Silence counts from the host's second failure on | After one pause, a worker that has the files is the quickest way back to protection |
| A process that is started anew is let in | So an operator can end the wait |
| At most a tenth of the hosts that are heard, and none while a disk is full | False evictions cannot add up, and a job whose other hosts die uses what is left |
| A host goes whole once two of its workers have gone, and half | The rest would follow, each after a stall of its own |

`slow_hosts.rs` has a scenario for each but the disk. The random seeds have too few hosts to reach the rule, on which no answer depends.

## Evicting for lost time alone, asked again

On a noisier pool, one VM lost 60% of its time for a minute, and stayed in. Every second then had a worst wait of 0.7 to 1.4 s, where the control's was 0.1 to 0.3.
Its workers' event loops waited 25 to 40% of the time for a core, against 2 to 8% on a quiet VM. But their input queued for only 20 to 70 ms, so no rule took them for starved.

So we replayed the stolen time of three such runs through a rule that evicts a host after two seconds over 45%, for twenty seconds. A second is *bad* if a member loses 55%. The 200 hosts are ten shifted copies of the twenty.

| the runs' lengths: 432, 137 and 107 s | bad seconds, % | evictions a minute |
| --- | --- | --- |
| 20 hosts, no such rule | 29, 74, 100 | |
| A tenth may be out | 10, 53, 79 | 4, 6, 6 |
| A fifth may be out | 5, 22, 16 | 5, 10, 10 |
| 200 hosts, no such rule | 100, 100, 100 | |
| A tenth may be out | 42, 100, 100 | 50, 61, 63 |
| A fifth may be out | 40, 85, 55 | 52, 115, 111 |

It was not built. An eviction costs about as long a wait as a bad second does, and leaves tasks unprotected for some five seconds, in which a real failure can mean a rollback. At the target's size the job would never be protected.
The next run bore that out. Two workers of a VM that lost 75% were evicted for complaints, a machine lost power 1.7 s later, and the job rolled back, which cost 7.1 s. While that VM had been a member, the worst waits were 0.4 to 0.75 s.
Such a VM has 1.6 of its four cores left, and its three workers and their packets need about 1.5. What should help is slack: fewer workers on each machine, or less work for each packet.

## What is left

At first only the leader knew who was kept out, so each new leader let them in. A spare now infers it from the assignments and its own heartbeats, since a field in the record would have needed a new stored format. One that has only just started knows nothing.

The first eviction still comes after up to 800 ms of debt, and waits rose to between 1.4 and 2.6 s before it.
A machine that loses time acknowledges packets late, so half of those evictions are logged as lost packets.
