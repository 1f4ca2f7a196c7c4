# faults-301: output went on after etcd had lost the job's record

**Found by** the first run of the fault suite under local finality, at 3acd9cf2. In `lost-etcd` the status said that the job had failed, but verdicts still came seconds later.
No verdict was wrong. The guarantees promise that such a job commits nothing more.

**Cause.** Only the coordinators noticed the loss, and they exit. Under global finality that stops the output, which waits for their ticks. Under local finality it does not.

**Fix.** Under local finality, a worker that hears no leader reads the record. If that is of an earlier epoch than its own, it holds all input until it has a leader again.
An order from the exiting coordinator was turned down by reasoning: the coordinators may have died with etcd.

**Cost.** While such a job has no leader, each worker reads the record every 0.4 to 2 s, and less often in a wide job.

**Test.** `lost-etcd`, unchanged, which `make test` now runs under local finality.
