# admin-305 and admin-306: `--upgrade` and `--rollout` ignored `--recover-record` and `--from`

**Found** by the test of the operator's tools at 3acd9cf2.

**Showed.** With etcd restored from before an upgrade, such processes exited with no way out. A new `--from` was ignored, until a coordinator was restarted and refused for it.

**Cause.** A successor skips the admission in which both are carried out.

**Fix.** If the other version is gone and its record must be replaced, the process starts as any other. An import beside a running job is refused.

**Cost and limits.** A successor looks at the output's claim once more.

**Test.** `an_import_is_refused_in_an_upgrade_…` and `test_processes_that_keep_their_rollout_recover_a_record_from_before_it`.
