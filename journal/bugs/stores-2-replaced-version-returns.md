# stores-2: a replaced version takes the job back

**Found** by the test of a loaded cluster under faults at dd40b911.

**Showed.** A host crashed during the upgrade from model 1 to model 2, and its processes were restarted with their `--upgrade`. The upgrade to model 3 then gave the job to model 1, and reported success.

**Cause.** Any process with `--upgrade` that differed from the record was a successor. The leader counted those of all versions together, and took any reshaping for the wanted one.

**Fix.** The record has the versions that have led the job, and the one for which it was stopped (`admission/succession.rs`). Replaced logic is refused without `--downgrade`.
The leader counts one version's processes, does not choose between two new ones, and checks at the end which one runs.

Refusing every former version was rejected, since a rescale from 2 to 3 and back is ordinary. Such a version may wait, but takes over only if it is chosen.
At first a refused process told the leader why, as any successor does, and that failed the next upgrade.
The notes in a rollout's folders stay: to the record, a restarted pod and the new pod of `helm rollback` are the same.

**Cost and limits.** Stored format 24, and up to 32 pairs of hashes in each assignment. Going back on a cluster needs `--downgrade` even at the same `Job::version`.
If all processes of a replaced version come back with `--upgrade --downgrade`, `tarn upgrade` goes back to them, since that is the very command for it.

**Tests.** `cli/successors.rs`.

**The reproducer** needs an adapted copy of its Rust job, whose `Service` says `only_reads`, which no longer has a default.
