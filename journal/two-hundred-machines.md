# One run on two hundred machines

[bench/results/scaling.md](../bench/results/scaling.md#200-machines) has the machines and the figures. We could afford one run of two minutes, so what follows
is read from the judge's and the leader's logs, and none of the causes has been tested.

| second | what happened |
| --- | --- |
| -14 | The coordinators start. All 600 workers and 3,072 tasks are running and protected 11 s later |
| 0 to 14 | 600,000 payments a second. The median wait settles near 790 ms, and nothing is evicted |
| 14 to 74 | 2,500,000 are asked for, and 2,310,000 come out. The slowest client falls behind by 0.37 s each second, from the first |
| 21 to 72 | Nine evictions of workers that "stopped answering other workers". Seven are on two machines |
| 76 | A machine's power is cut, four seconds after the last eviction. A task has no standby left, so the job rolls back |
| 85 | Another machine is cut off for 4 s. During a rollback, that is another rollback |
| 111 | Still rolling back. We stop |

## What it taught

**The protocol's costs held.** Start-up, 44 changes of assignment under load and the nine takeovers all went through at this size, and in no second before the
power cut did output fall below 960,000.

**Evicting a slow machine's workers one at a time is the wrong cure.** Workers 86, 87 and 89 share a machine, as do 476, 478 and 480. Each was
evicted, came back within seconds, and was given roles again; one was evicted twice. We take it that those VMs were short of CPU. The job was
unprotected for most of the minute, so the first real failure was likely to be a second one. Suspicion is kept for each worker. It should probably be
kept for the host, and keep all its workers out for longer. Shortly before this run we had also made complaints a quarter of a second
quicker ([detection.md](detection.md)), on evidence from eight workers, and that may have added to the evictions.

**Frequent takeovers make the rollback long.** A takeover abandons the checkpoint that is being uploaded. With one every six seconds, probably none
completed, and the rollback had the whole run to do again. A checkpoint that outlived a takeover would bound that. It is not built.

**The load generator had no slack.** Clients were sized from 16 machines, where they were a third busy at 180,000 a second each. Here they
had 227,000 each and nine times the brokers. A client that lags also reads late, so its waits hide the engine's.

## What we would do differently

Starting the machines took seven minutes, and cost four times as much as the load. So the faults came last, and the check
that follows them never ran. The top rate should have had a run of its own, checked before anything was struck.
