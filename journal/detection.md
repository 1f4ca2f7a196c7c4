# Telling a failed host from a late one

The guesses and their excuses have since given way to [one rule](one-rule.md), which also has the present wait for heartbeats. This page says why they were as they were.

A missed failure stalls all output, because the frontier waits for every task. A false alarm is safe, but costs standbys, and so can
turn the next real failure into a rollback. Both happened. On [200 machines](two-hundred-machines.md) nine sound workers were evicted in a
minute. On 60 calm ones, one was evicted six seconds into a cold start. And [the audit](audit.md#the-fifth-audit) found two failures that were answered late, or never.

Each signal had been added by itself, with excuses of its own: 18 thresholds in six files. Now `coordinator/health/` takes all the evidence
and gives one verdict. Its `Policy` has 14 thresholds, of which two are the settings `silence` and `tolerate`. `health/tests.rs` has tables of evidence.

## Three degrees of belief

Times are from the fault to the verdict, at the default `silence` of 500 ms.

| degree | fault | evidence | other witnesses | after |
| --- | --- | --- | --- | --- |
| Certain | The process died | Its connection is reset | Another host, [if the leader shares its own with workers](bugs/audit-8-leader-whose-connections-are-reset.md) | at once |
| Likely | Paused, cut off, or without power | No heartbeat | Other workers and the control store are heard | 200 to 500 ms |
| A guess | A broken link | Pings go unanswered | Both ends complain | about 700 ms |
| | Stuck | The same, or its heartbeats say that its event loop stands still | Two complain, itself included; or one, for longer | about 1.05 s; 1.3 s |
| | Cut off from Kafka | It says that a broker is silent | Another worker hears that broker | about 950 ms |
| | Starved of CPU or disk | It says that it loses 70% of its time | Two thirds of the workers lose under 30% | about 750 ms |
| | Deaf | It says that it hears no leader | Most workers hear the leader | about 1 s |

Heartbeats have their own thread, so a long step accuses nobody. The price is that a heartbeat proves little, which is why there are guesses.

**Every guess passes the same gates.** It waits four seconds longer if input was piling up before the fault could have begun, and
[that explains the evidence](bugs/protocol-6-failure-in-a-backlog.md). It waits four more if more hosts are
suspected, or have been lost since the job was protected, than `tolerate`; such evictions then come one at a time. And it takes a task's last copy only
after half a minute, so that a job behind a broken link does get unstuck. A suspicion no longer holds up new standbys, since those are what ends the rationing.

**One complaint is enough in the end.** With two workers, a stuck one has a single peer. To demand two witnesses there would miss the two seconds.

**Hosts have records.** Complaints are counted by host, and a host's silent workers go in one epoch. A host that fails again within five minutes
is a member and a standby as soon as it is back, but waits 4, 8, 16 and then 30 s for primaries. A worker that was evicted as slow or for a broken link is also
kept out for a while. It never went away, so nothing shows when its fault ends, and as a member it would at once be a relay again.

## How a sound worker could be evicted

The large runs did not log their evidence, so this list comes from reading the code. **Which of these struck is not known.** The leader now logs a line for each eviction.

| way | now |
| --- | --- |
| One timer served all complaints. Brief ones that overlapped kept it running, and then whoever was on most links went, even for a complaint a moment old. This grows with the cluster, and is the likeliest cause | Each complaint has its own timer |
| Any two workers that complained of each other shortened the wait for every suspect | Only for their own link |
| A relay doubts its next link as soon as it is handed a ping, so a round of 250 ms drew complaints | The neighbour must have said nothing for a whole silence |
| Links to standbys are dialled on first use, by the thread that also serves Kafka. One lost SYN costs a second | A neighbour that has never spoken gets four seconds |
| Overload excused lateness only after five seconds of backlog, which a cold start has yet to have | In the first ten seconds of work, after one. It now excuses a silent broker too |
| A busy broker answers its old connections, and is slow to accept a new one | A new worker gets four seconds for a broker that has never answered it |
| Opening stores and touching fresh memory is lost time | Not counted for four seconds after a start |
| A paused worker comes back to complaints that are already old, and its peer may be the easier to evict | Its links' timers start again, and it is the likelier suspect |
| In a slow cluster, the tail of the late answers reaches any fixed limit | Withdrawn complaints and brokers found again add up to 250 ms to the next wait |

A worker whose loop stands still for over a second is still evicted, whatever the cause. The two seconds leave no choice.

## The silence follows the heartbeats

Heartbeats come every 50 ms. The limit is five times the longest gap of the last 30 to 60 s, between 200 ms and `silence`. A gap longer than `silence`
is a failure and teaches nothing. The gap is the worst of all hosts, so one noisy machine slows every verdict, but never beyond the constant. The whole `silence` applies
in a job that is unprotected, overloaded or in its first ten seconds of work, and to a task's last copy. `--detection constant` turns this off.

**A short silence needs the control store as a witness.** A leader whose host is deaf can still send. At 500 ms one of its reads was always hanging by then.
At 200 ms its swap could go first, evict the sound host of two, and leave every last copy on the deaf one. So the leader reads the store once a worker is 100 ms late, and acts early only if that was answered.

One worker's return used to give all others a new silence. Now it does so only if most were out of touch, when the fault was probably the leader's.

## At tenth scale

[The figures](../bench/results/scaling.md#a-worker-or-the-leader-fails) are of two long runs on 60 VMs. The first had a margin of three, and **evicted two workers in ten calm minutes.**

| its evidence | cost |
| --- | --- |
| No heartbeat for 329 ms, when the longest recent gap had been 101 | A worst wait of 0.76 s, and 1.3 s unprotected |
| Four links of one machine were silent both ways, while its heartbeats came | 1.73 s, and 3.2 s |

So the longest recent gap says little about the next: the tail is long. The short silence had bought 0.1 to 0.2 s of each silent fault. The margin is now five, which on those VMs
is nearly always the whole `silence`, and gives less only where heartbeats are very punctual. The second eviction looks like a moment's loss of packets, which TCP's doubling waits draw out. Links and
heartbeats now retransmit after 60 ms and do not back off at first. The second run had both changes and no eviction, so it cannot tell them apart, and ten minutes is a small sample. Its workers
also used a tenth more CPU and its median wait was higher, which the quicker retransmission may have caused.

Neither run evicted a machine that was starved by 16 to 60 busy processes. The waits stayed under a second.

## The audit's findings

**A deaf leader's host, of two** (finding 2). Such a host goes on talking until TCP runs out of room, so the spare's silence began late, and an election and an eviction followed
in turn. Now 200 ms is enough when half of the members miss the leader and the spare misses the other half, and the bid itself evicts those.

**Two hosts of three that lose Kafka** (finding 5). A broker counted as away if fewer members heard it than lacked it. But a broker that answers anyone is there. Now one
witness is enough, member or not. It is still away if more hosts lack it than are tolerated, since no takeover could then help.

Each part ran twice, on six cores of a busy machine ([logs](../bench/results/health.txt)). `two-hosts` passed both times, and the one `deafen` that is known to have struck the leader's
host cost 0.95 s. The first `four-hosts` **failed**: after all machines had lost power, output flowed but the rig never caught up within a second. Nobody was evicted then, and seeds were running
on the same cores; the cause is not known. The second passed. Two hosts of four that lost Kafka cost 1.69 and 1.79 s. Two of three have been tried only in the simulator.

## Earlier choices that stand

**Slowness is judged by lost time, not by backlog.** A worker with a hot key has a backlog too, and so would its standby. With eight workers on two cores, a loop that
always has work loses three quarters of its time. So a worker that gets 15% of a core or more, and about what the others use, is not slow.

**Reach is judged broker by broker, and not by ledger writes.** Those missed a worker with nothing to write, and three times evicted a sound one, because a write also waits for a busy
broker or a dead replica. From 16 workers on they take turns to greet idle brokers, or 600 workers would send 130,000 greetings a second. A broker that a worker only greets is never held against it.

**Workers elect the leader.** Had a spare judged by its own link to the leader, a partition between the two would have them depose each other for ever. A worker judges
the leader's silence at the start of its round: at the end, with ticks unread in its inbox, the lead once changed hands 54 times in a run with no fault.

**A rollback waits four silences**, since a silent worker that returns within two seconds is far cheaper.

## Drills

Other seeds allow any eviction once something has gone wrong, so they could not show that these rules are needed. `tarn-sim run --drilled` has thirteen kinds of lateness
and failure, each with the verdicts that it allows and a deadline. Seeds of 260 that fail without each safeguard:

| without | fail | without | fail | without | fail |
| --- | --- | --- | --- | --- | --- |
| `SecondWitness` | 36 | `ColdBacklog` | 19 | `SeparateSilences` | 19 |
| `Ration` | 17 | `FollowSuspicions` | 24 | `AnyWitness` | 24 |
| `LastCopy` | 21 | `FollowDelays` | 25 | `QuickElection` | 21 |
| `FirstContact` | 15 | `StoreWitness` | 3 | `Probation` | 16 |
| `Starting` | 22 | | | | |

They found one mistake in the new rules, in 6 seeds of 2,000. When many links were late and then recovered, the last complaint to be withdrawn was for a moment within
the ration, and long overdue. An excuse now outlasts its cause by half a silence.

They missed another, which the new log line showed in the first run of `two-hosts`. A worker that was evicted after 200 ms still counted as heard for 300 more, and
was let in again at once. It must now speak first.
