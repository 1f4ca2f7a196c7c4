# Faults on separate machines

**The machines**, but for the first run below, were twelve small AMD EPYC VMs whose traffic crosses software tunnels. The tunnels use the VMs' own
cores, round trips under load took 1 to 15 ms, and one clock was 77 ms off. So read the waits as those of a poor network.
Eight had two cores and one worker each, and two of those a coordinator too. Three had three cores, a Kafka 4.2.0 broker
with three replicas and a member of etcd, and two of those MinIO too. The last had two clients, the risk service and the
judge. The settings were the defaults, with `tolerate` 1 and parallelism 8. Each fault was struck once in a run.
[bench/fleet.md](../bench/fleet.md) says how a run is started and checked.

## Twenty faults on sixteen machines, at 280,000 payments a second

This run was on [other, larger VMs](../bench/results/scaling.md), at commit `83ac714`: 48 workers, three to a machine, with the
default settings but for `memory`, and Kafka's replicas in a ring. The rate is 70% of the 400,000 that sixteen machines had
held earlier. In this run that rate had a p99 of 1.7 s. A fault came every 12.5 s, and took all three workers of a machine.
All 99,298,969 verdicts were correct, on a second reading too. Nothing rolled back, and no healthy worker was evicted.

| fault | worst wait until the next fault, s |
| --- | --- |
| SIGKILL, on ten machines | 1.95, 1.27, 0.84, 0.99, 0.87, 0.80, 0.85, 1.00, 1.02, 1.00 |
| paused for 4 s | 1.52, 1.88, **2.10**, 1.33 |
| cut off for 4 s | **2.04**, 1.64, 1.82 |
| power loss | 1.20, 1.11, 1.57 |

**Two of the ten silent faults missed the promise of 2 s.** In the 20 s before the first fault the worst wait was already
0.88 s, and [most of that is Kafka's](where-the-wait-goes.md).

Only three checkpoints completed in 330 s. A takeover or a handover abandons the one that is being uploaded, and they came
too often for another to finish. The object store's disks were full for the last six or seven faults, of earlier runs' checkpoints
and probably of those abandoned parts, which go only when a checkpoint completes.

## Other kinds of fault, on the twelve, at 100,000 payments a second

This was before checkpoints and copies were paced. All 24,563,904 verdicts were correct, and nothing rolled back. A cut in
one direction cost 2.7 s, one between two workers 2.3 s, the leader's machine cut off 2.6 s, and a machine destroyed 1.4 s.
Those have not been struck on separate machines since. A kill, a pause, a cut-off and a power loss cost 2.3, 1.6, 1.9 and 3.3 s.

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
