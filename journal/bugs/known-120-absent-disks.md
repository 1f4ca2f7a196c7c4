# known-120-absent: an erasure spoke for the disks of absent workers

**Found by.** The test of the manual's caveats at dd40b911.

**How it showed.** A worker was killed, and a little later `tarn erase` said that no worker's disk had an older file.

**Cause.** The leader knew only the workers that were connected during the erasure.

**Fix.** A worker posts its folder in the subrecord `disks` when it is first given a task. An erasure that has not cleared them all names the rest and fails. `--wiped` takes the operator's word for one.

**Turned down.** Going by names: by default a name has the process id in it.

**Cost.** One write for each worker's start, and 10 s more for an erasure while a disk is away. Disks that went with their machines must be named once. Those that left under an earlier release, or before a loss of the control store, are not known, and the posting does not hold up a worker's first task.

**Test.** `an_erasure_names_a_disk_that_it_cannot_reach_and_is_not_done_until_that_is_called_wiped`. The reproducer took any failure of the command for an error of its own, so a copy was run that accepts one. A second reader agreed that the command should fail. At 52b77b7e another copy passed, with and without its trigger, which also demands that the failure name that worker, and that a second erasure leave the key on no disk once the worker is back. `check_erasure` knows an absent worker by the new words.
