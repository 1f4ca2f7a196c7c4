# admin-303 and admin-307: replaced code came back, under a launcher and in a rollout

**Found** by the test of the operator's tools at 3acd9cf2.

**Showed.** After an upgrade and a crash, `tarn run` with its first command ran the old model. After a rollout had failed at its start, any earlier version could take the job.

**Cause.** Launchers were excused from the check of replaced code, and so was every version once a start had failed.

**Fix.** A launcher is refused if the present version came by `tarn upgrade`. After a failure, only the version that made the last checkpoint is excused.

**Cost and limits.** A service manager that restarts the first command leaves the job down until that is mended. Commands that are changed by hand are not refused.

**Test.** `a_launchers_command_from_before_an_upgrade_…` and `after_a_failed_rollout_…`, in `cli/successors.rs`.
