# Faults on separate machines

**The machines** were twelve small AMD EPYC VMs whose traffic crosses software tunnels. The tunnels use the VMs' own
cores, round trips under load took 1 to 15 ms, and one clock was 77 ms off. So read the waits as those of a poor network.
Eight had two cores and one worker each, and two of those a coordinator too. Three had three cores, a Kafka 4.2.0 broker
with three replicas and a member of etcd, and two of those MinIO too. The last had two clients, the risk service and the
judge. The settings were the defaults, with `tolerate` 1 and parallelism 8. Each fault was struck once in a run.
[docs/fleet.md](../docs/fleet.md) says how a run is started and checked.

## One machine at a time, at 100,000 payments a second

All 24,563,904 verdicts were correct, and nothing rolled back. Between faults the median wait was 110 to 200 ms.

| fault | worst wait in the next 5 s | until the next fault | from takeover until protected |
| --- | --- | --- | --- |
| SIGKILL | 0.47 s | 2.31 s | 1.4 s |
| paused for 4 s | 1.60 s | 1.60 s | 2.1 s |
| cut off for 4 s | 1.39 s | 1.89 s | 2.4 s |
| can send but not receive, for 4 s | 2.31 s | 2.72 s | 3.5 s |
| two workers cut from each other for 4 s | 2.28 s | 2.28 s | 2.8 s |
| the leader's machine, with its worker, cut off for 4 s | 1.30 s | 2.58 s | 2.4 s |
| power loss, when waits were already 2.4 s | 3.30 s | 3.30 s | 3.3 s |
| destroyed; an empty one joined a minute later | 1.39 s | 1.39 s | 3.6 s |

**This misses the aim of 2 s** for five of the eight. Three causes show, and none has been run down:

- With no fault, waits rose to 1.3 and 1.4 s at two moments 30 s apart. That is the checkpoint interval, and MinIO
  shared its machines with brokers.
- A worker that is cut off only in part was evicted after 0.9 to 1.0 s, against 0.6 s for a silent one.
- After three of the cuts had healed, one of the handovers that followed took about a second. Most take 40 to 90 ms.

150,000 a second did not hold. The clients' machine was the busiest, at about 90%, much of it in librdkafka's threads and
the tunnels. Workers used 0.3 of a core each, and the backlog then drained at over 400,000 a second. So this is not the
engine's peak. At 100,000 a second a worker's machine sent 6,600 packets and 16 MiB a second, and the leader used 0.06 of a core.

## Power loss on all of them, at 30,000 payments a second

Kafka must then sync every append (`log.flush.interval.messages=1`), which raised the median wait from about 200 ms to
about 500. Checkpoints went to MinIO, as moto keeps nothing. A power loss dropped all that was not synced.

One run had two kills, a pause, a cut-off, a one-way cut in each direction, a cut between two workers, the leader cut off
and then its successor's power lost, a worker's power lost, **the power of all eleven machines lost**, and a machine destroyed.
All 7,899,809 verdicts were correct. Only the loss of all rolled back, and its worst wait was 27.4 s. The single faults
before it had worst waits of 0.6 to 2.0 s in their first 5 s.

## What failed first

- The rehearsal on one machine doubled 31 verdicts: see [lost-markers.md](lost-markers.md).
- In the first run of the loss of all, no broker came back. Kafka's format tool does not sync `bootstrap.checkpoint`, and
  three minutes later it was still not on disk. `scripts/servers` now syncs it. The job waited, and said what for. The
  same run was then repeated.
