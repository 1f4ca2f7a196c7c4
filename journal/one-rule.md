# One rule for a worker that holds the job up

## The problem

A takeover ends in about 170 ms, and yet a worker that failed quietly could hold output up for seconds. Each symptom had [its own timer and its own excuses](detection.md), because a false alarm
used to be dear. Six open bugs lay in the gaps between them: a hang in a backlog, a slow worker in a backlog, a stopped disk, a slow disk, a deaf leader, and workers that hear no coordinator.

A second problem came with size. Four rules asked whether *the whole job* was protected, or calm, or punctual. Among a thousand machines one is always being replaced or always noisy, so those rules would never have applied.

Since [rebuilding gives way to records](slack.md), a false alarm costs about what a crash does. So patience is worth no more than a takeover costs.

## Silence

| the wait for heartbeats | on punctual machines | with one noisy machine | on crowded cores |
| --- | --- | --- | --- |
| Five times the worst gap of any worker, as before | 250 ms | 500 ms | 500 ms |
| A constant 250 ms (not built) | 250 ms | 250 ms | 250 ms, with false alarms |
| **Twice the median worker's worst gap, and three heartbeats** | 250 ms | 250 ms | up to 500 ms |

Those are computed. In an earlier trial, a probe of 387 machine-minutes had 72 gaps above 100 ms and none above 200, and [one long run](detection.md#at-tenth-scale) had a gap of 329 ms. So a thousand machines may have a few false alarms a minute.
With eight real workers on four crowded cores, silent workers went after 270 to 285 ms, and after 367 ms while the median worker had had a gap of 105.

The short wait applies when a mistake cannot lead to a rollback: each of the suspect's tasks keeps a copy on a worker that is being heard, and no more than `tolerate` hosts have gone since the last complete cut.
That count used to run until the job was protected again. But after a cut, no heir needs another host's decisions, and which copies are left is known task by task.
A job's first ten seconds of work keep the whole `silence`, since its heartbeats so far are no fair sample. A spare now gives a silent leader one heartbeat longer than a worker would get, where it gave the whole `silence`.

## The rule

Each kind of evidence says for what share of the time a worker *stalls* the job. What exceeds the median worker's share by a quarter adds to that worker's *debt*, and otherwise a quarter of the time pays the debt off.
At 200 ms of debt the worker is replaced. The price is 400 ms in a job that is cold or overloaded, where an heir is slow to catch up. Those prices evicted sound workers, and [are now only the least](false-evictions.md).

| evidence | share |
| --- | --- |
| It has heard no tick for 200 ms | all |
| It is the end that best explains the links on which pings go unanswered | all |
| It has lost a broker or a store that others hear, or its disk is full | all |
| A task waits for its disk, where a small write takes 125 ms, and eight times the median worker's | all |
| Its event loop has stood still for a `silence` | all |
| It gets less of a core than the others, and loses 70% of its time or has late input | the time that it loses |

In the simulator, with nine workers, these are the times until the worker is out. They cover both rules of finality, with and without relays (`scenarios/stalls.rs`). The old figures are from an earlier trial of a similar job.

| fault | before | before, in a backlog | now | now, in overload |
| --- | --- | --- | --- | --- |
| paused | 0.22 to 0.28 s | 0.52 s | 0.21 s | 0.21 s |
| the event loop hangs | 1.0 to 1.2 s | 5.2 s | 0.82 s | 1.08 s |
| it hears no leader | 1.0 s | 1.3 s | 0.52 s | 0.73 to 0.78 s |
| cut from its peers, one way or both | 0.8 to 1.3 s | 1.1 to 1.5 s | 0.44 to 0.50 s | 0.77 to 0.81 s |
| starved | 0.6 to 0.9 s | 4.8 s | 0.45 to 0.56 s | 0.72 to 0.97 s |
| its disk stops | 2.5 to 2.8 s | 6.8 s | 0.42 s | 0.68 s |
| all hang, all are starved, or all disks stop | nobody | nobody | nobody | |

Gone are the three timers of a complaint, the memory of withdrawn suspicions, the excuses by backlog and by lost time, the two-thirds of healthy witnesses, the exception for a relapse, and the disk's count of reviews.
Three limits stay, since they guard against a rollback and not against a takeover. More suspects than `tolerate` go one at a time, four seconds apart. Slowness never takes a standby from a task that lacks one. A last copy is given up only after half a minute.

## As a shadow

The rule first ran on real processes with its verdicts logged and not acted on. Kestrel ran through Kafka on four cores of a machine whose load was about 100. Any verdict in these runs would have been a false alarm.

| run | false alarms | debts above 50 ms |
| --- | --- | --- |
| `saturate`, eight workers, 30 s at 170,000 payments a second | 0 | none |
| `calm`, a minute at 90,000 and then three times that | 0 | none |
| `neighbours`, six double kills at 100,000 | 0 | 65 and 67 ms, while the median worker lost over 60% of its time |
| `crash`, six kills of four workers whose state spills | 0 | none |

In the earlier trial, which charged all lost time, sound workers passed 150 ms of debt in six runs of 22, and 300 ms in four. Lost time now counts only against a worker that gets less than the others, and only if somebody waits for it.
These are about five minutes on one machine. The rule has not been a shadow on a fleet.

## With real processes

One run each, on the same four cores, at a load of over 100 and far below the peak rate. So these show who is evicted, and little about speed. Every answer was right, nothing rolled back, and each fault of a worker cost one eviction.

| fault | faults | worst wait |
| --- | --- | --- |
| paused, or cut off | 8 | 0.66 to 0.98 s |
| cut from one peer | 2 | 0.92 and 1.22 s |
| a tenth of its time | 2 | 0.99 and 1.15 s |
| a disk that stops for 400 ms in 500, under four workers whose state spills | 3 | 0.99, 1.35 and 1.98 s |
| the leader killed | 3 | 0.30 to 0.45 s |
| the leader paused | 3 | 0.75 to 0.77 s |

The cut links' debts still took 0.40 and 0.55 s, against 0.27 in the simulator, probably because the median worker lost much of its time. The paused leaders got the whole `silence`, probably because each spare had only just been restarted.

## The leader

**A leader that hears fewer than half of the members withholds its ticks,** so that workers turn to a spare. It does so for one second only. Otherwise the survivors of a real disaster would hear no leader, and would count as unfit for the rollback.

**Workers that hear no coordinator** made two coordinators take the lead from each other 160 times in 100 s, and each began the half minute afresh. The plan was to keep that count in the control record. That needs a new stored format, and it would count
an outage of the network against last copies, which several scenarios forbid. The cause was the elections. A spare now leaves out the word of a worker that did not hear it either when it last led. So the workers' tallies stay, for leaders that are restarted.

## Wrong guesses

- **An echo of the tick,** as in the trial, finds a hang in 0.38 s. But it cannot tell a hang from a slow stage, whose standby would be as slow, and a record may take a whole `silence`. Heartbeats now say when the event loop is in a long step,
  and complaints of such a worker are not heeded. A hang costs 0.44 s more for that.
- **A task that waits for its disk** was enough evidence in the trial. But tasks wait for sound disks too, and on a shared disk only the busiest worker may show it. Now the disk itself must be slow, beside the others', which are tried four times a second while input is late.
- **Forgiving both the median and the grace** suits lost time, which is noisy. With the median worker losing 22% of its time, it also drew a cut link's debt out to 0.45 and 0.62 s. A whole stall is now forgiven only the larger of the two.
- **Charging only the end of a link that is blamed** lost the time before a second complaint moved the blame. Charging both ends evicted a worker for brief complaints that went round. The other end's charge is now deferred, and dropped with the complaint.
- **Debt that could not be acted on** still counted. A slow worker whose task lacked a standby was then evicted for its next late answer. Such slowness is no longer charged.
- **Quicker probes changed every simulated run,** and two scenarios that had passed by luck failed. One had found a real defect: a worker that a rollback left empty was given halves of two pairs of partners, in 21 of 240 runs even after a first mend. Partners now move together, and it is none of 240.

## A lost broker

In an audit at a load of up to 245, two hosts that were cut off from Kafka went after 1.4 and 1.5 s, and cost 2.5 and 3.1 s. A broker is called lost after 625 ms, and the debt begins only then.
So the eviction comes after 0.9 s at the least price, and after 1.7 s at the highest, which crowded cores bring about (computed).

Counting that first wait as debt would make it 0.9 s at any price. It was tried, and then tried again for workers whose kernels show that their packets are lost (`2fb07e52`).
Both evicted a worker in `workers_that_are_short_of_time_keep_their_places_while_the_brokers_are_slow`, where the stores' answers stall for 700 ms for one worker after another. That is what the higher price is for, so the rule stands.

## What is left

A takeover still waits for [an election in etcd](bugs/audit-58-calls-lost-in-an-etcd-election.md). The swap is what fences the old primary, and a new sink must read the record before it writes, so no rule of detection can shorten that.

A lost broker is called lost only after a `silence`, so it costs about 0.9 s. Lost time is reported every 250 ms, and one report is never enough.
