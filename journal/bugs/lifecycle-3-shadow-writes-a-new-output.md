# lifecycle-3: a shadow writes an output that the original has gained

**Found** by the test of a job's life cycle at dd40b911.

**Showed.** The original gained a sink after the savepoint. A shadow of the same code wrote each alert into it a second time.

**Cause.** Outputs were compared only with the savepoint's plan, and only during the import.

**Fix.** The import notes in the record that the job is a shadow, and what belongs to the jobs that it descends from. At any start or upgrade, an output that is new to it must be named by a `--stream`, and be none of those (`admission/shadow.rs`).
Asking that of every job with `--job-name` was rejected, since it would refuse jobs that were only given another name.

**Cost and limits.** A shadow must also name an output that only it has. One that began under dd40b911 has no such note, and should be started afresh.

**Tests.** `a_shadow_must_name_an_output_that_the_savepoint_lacks_at_any_start_or_upgrade`.
