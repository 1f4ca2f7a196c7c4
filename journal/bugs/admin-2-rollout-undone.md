# admin-2: a replaced rollout takes the job back while its successor is down

**Found** by the test of the operator's tools at dd40b911.

**Showed.** The new processes crashed, and the old ones were restarted first. The old model ran from then on.

**Cause.** The note in the coordinator's folder was read only if a process of the other version answered.

**Fix.** It is read first, whatever is up and however the job has ended.

**Cost and limits.** Going back in the same folder after a stop also needs the note deleted, as the refusal says.

**Tests.** The end of the first test of `cli/rollouts.rs`.
