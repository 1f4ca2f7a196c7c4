# `helm upgrade` alone

**The problem.** Old and new code refuse each other, so a rolling update cannot change a job. In an earlier trial of 72ae7e51, a plain `helm upgrade` left two pods in `CrashLoopBackOff`.
The documented way took four commands, and output waited 7.1 s. A second release with `upgrade` took 4.4 s, but its `tarn upgrade` was killed with the pod that it ran in.

## Options

Only the last was built. The others were turned down by reasoning, and have no figures.

| option | what is wrong with it |
| --- | --- |
| A hook stops the job, and the pods are then replaced | The image's pull and every pod's start are inside the gap. A StatefulSet replaces one pod at a time, and none is ready until all are there |
| A StatefulSet for each version, and a hook that runs `tarn upgrade` and deletes the old one | The job's image needs the right to delete StatefulSets. With Helm's `lookup` in place of that right, a rollback does not know what to delete |
| Roll half the workers in place, swap, and roll the rest | It keeps the disks, but the job runs on half its cores, and state is copied several times |
| An operator | Another program to write, install and upgrade |
| **A Deployment with a surge of 100%, and a coordinator that asks for the upgrade itself** | It needs room for twice the workers, and new workers download the state in the gap |

A Deployment already does what is needed, if a pod is ready only once it has taken over. So the chart has no hook, role or lookup, and `--wait` and `helm rollback` mean what they always do.
Workers were a StatefulSet only for their names. Coordinators still are, since people type `pay-coordinator-0`.

The engine's part is the setting `rollout`. While such a coordinator waits, the leader posts to its own `/admin/upgrade`, so an upgrade is still written once.

## What else it took

- **Kubernetes restarts the old containers** when they exit, and they have `rollout` too, so they would take the job back. Helm's revision could order the versions, but it would restart every pod at each
  `helm upgrade`, and a rollback brings back a lower number. So a coordinator notes in its folder that its version has run. That folder outlives the container but not the pod, which is just the difference between a restart and a rollback.
- **The workers of an abandoned rollout** may still be waiting. Each successor says which rollout it is of, and only the newest coordinator's workers count.
- **`upgrade` waits for good if the old processes are gone,** as after `suspended`. A rollout looks for one, and otherwise starts as usual.
- **A waiting process has no port,** so its liveness probe would end it. A startup probe holds that off.
- **Zones** come by the downward API, from a label that Kubernetes copies to the pod. An init container that reads the node would work before 1.34 too, but needs a cluster-wide role.

**A wrong guess.** The old coordinator was expected to be there still if the new version failed at its start. The logs showed that it had been replaced 2 s after the takeover, while the job was reshaping,
since the new leader was ready at once. Under `rollout` a leader is now not ready while it reshapes.

## Figures

These are the worst waits of 16 callers, at about 300 requests a second and with about 12 MB of state. Each column is one run of `deploy/tests/survive.py`, the first with the Rust example put in its place.
Kubernetes, Kafka, etcd, a mock of S3 and the job all shared four cores of an overloaded machine.

| event | Rust | Python | Python on IPv6 |
| --- | --- | --- | --- |
| None | 0.08 s | 0.10 s | 0.11 s |
| The leader's node is drained | 0.18 s | 0.31 s | 0.27 s |
| It freezes | 0.49 s | 0.39 s | 9.41 s |
| New code; in Rust, only another binary | 4.92 s | 4.41 s | 3.00 s |
| A version that is refused | 0.25 s | 0.34 s | 0.37 s |
| A version that fails at its start | | | 15.96 s |
| Another setting | 0.94 s | 0.86 s | 0.81 s |
| Parallelism from 4 to 6 | 7.03 s | 7.38 s | 10.23 s |
| Stop, suspend and start, from 6 to 4 | 16.36 s | 15.96 s | 12.80 s |

In the third run the frozen node had one of the two gateways. The job was protected again 0.6 s after its takeover, but Kubernetes went on listing that gateway, and each caller that picked it lost a second. That is the likely cause of the 9.41 s.
A fourth run, on IPv4, counted those tries: its worst wait through the freeze was 5.28 s, after five connections that failed. Its other rows were 0.10, 0.35, 4.67, 0.73, 16.52, 1.34, 10.39 and 14.08 s.

Of one upgrade's 4.4 s, the stop took 0.6 s, the new leader's fencing 0.9 s, and the download and the first checkpoint 2.6 s. A checkpoint alone took over a second on that mock. Large state has not been tried.

## A project that builds elsewhere

`tarn new` wrote a path on the machine that built it. Tarn has no public repository and is in no registry, so there is no URL to write, and `tarn` on PyPI would be someone else's package.
A project therefore gets a copy: 7 MB of source, or the wheel, which is found by pip's note of where it came from. `--git` is for those who have a repository.
Building the source into the command would serve a Rust user who has only the wheel, but every edit of the library would then build the command again.

## Worst waits

These figures are from [four runs](kubernetes.md#figures) on four crowded cores, with 300 requests a second and little state. Every answer was right.

| event | worst wait |
| --- | --- |
| The leader's node is drained | 0.2 to 0.4 s |
| It freezes | 0.4 to 0.5 s, or 5 to 9 s for a caller who kept trying a gateway on it |
| `helm upgrade` of a setting | 0.8 to 1.3 s |
| `helm upgrade` to new code | 3.0 to 4.9 s |
| `helm upgrade` of the parallelism | 7 to 10 s |
| `helm upgrade` to code that fails at its start (two runs) | 16 to 17 s |
| The four steps with a stop | 13 to 16 s |
