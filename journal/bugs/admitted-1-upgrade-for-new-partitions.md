# admitted-1: the upgrade that the status asks for is refused

**Found** by the test of the manual's caveats at dd40b911.

**Showed.** An output gained partitions, and the status said to run `tarn upgrade`. With the job's own binary, that was refused as no change.

**Cause.** Only processes that differ from the record replace a job.

**Fix.** While the status has that warning, the launcher gives the new processes another launcher's id, so that they do differ.

**Cost and limits.** On a cluster, `--upgrade` must mean nothing to a process of the running version, so something else must differ there, such as `Job::version`.

**Tests.** `an_upgrade_to_the_same_code_takes_up_the_partitions_that_an_output_has_gained`.
