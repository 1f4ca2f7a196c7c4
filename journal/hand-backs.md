# When tasks go back

## The problem

A handover is a takeover. At the target it took 270 to 350 ms, and it trips every sink of the job, each of which then needs the broker that has its bookmark. Two faults followed from making one as soon as possible.

| fault | measured at 519d9e4a, with 12 workers and six brokers |
| --- | --- |
| A broker is frozen while a restarted host gets its tasks back | Payments that never touch that broker waited 6.2 to 7.3 s, against 0.3 s without the handover |
| A worker pauses for 0.6 s | The job was protected again 0.7 to 1.3 s after the eviction. The hand-back came 2.6 s later, and cost as much as the eviction |

## Unrest

No move for balance is planned, and no planned one is finished by a promotion, while a member waits for a broker or the job is over a second late.

| choice | why |
| --- | --- |
| A late answer counts, and not only a lost broker | A broker is called lost only after 625 ms, and a trade takes one cut |
| Lag counts only beyond the time that input has queued | A job with too much work is late too, and needs its new workers most. The plain lag would have kept them idle |
| It ends a second after the last sign | A broker that stutters answers in every few seconds |
| It lasts a minute at most | A broker that stays listed and away must not stop balancing for good |
| Drains, full disks, zones and overworked heirs do not wait | Each mends something worse than a stall |

A trade that was stored just before the broker froze still goes ahead, since its primaries have stopped for it. That is a window of about 0.4 s.

## The rest

A worker that comes back from an eviction without a restart stays a standby for a minute, unless some worker is heavy. It is a setting, `hand-back-after`, since an heir may be short of cache without being heavy. Whatever stalled it may do so again, and a standby's stall needs no promotion.

| option | verdict |
| --- | --- |
| A longer probation | Probation also holds when the heir cannot keep up, and it doubles |
| A rest for restarted workers too | Not built. A crash says less about the next minute, and every restart would leave the job uneven for that long. So a killed worker still costs two takeovers, though not beside a frozen broker |
| Count the minute from the job's last eviction | At 600 workers there were 14 in five minutes, so it would never end |

The status says `settled` for all but the last ten seconds of a rest. Those who ask mean to strike a fault, and want to know that no move is about to meet it.

## What it does not end

Both rules have been checked in the simulator only, in `hand_backs.rs`. The runs beside a frozen broker have not been repeated.

The eviction itself still spends the tolerance, so [known-133](bugs/known-133-an-eviction-spends-the-tolerance.md) stays open. What it risks is now shown: `protected_share` is the share of the tasks that have all their standbys.
