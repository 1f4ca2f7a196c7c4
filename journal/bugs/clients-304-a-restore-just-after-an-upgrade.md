# clients-304: a backup that was restored just after an upgrade lost rows unnoticed

**Found by** the test of clients and connectors at 3acd9cf2.

**Showed.** The table had rows 1, 2, 5 and 6, and the job ran on.

**Cause.** Only a rollback compared the store with the counts of earlier versions. A writer that opened again took any older position for zero, and its commit then hid the gap.

**Fix.** A sink that has yet to commit in its generation makes that comparison at each open (`check_inherited` in `former_sinks.rs`). So does one on the embedded log.

**Turned down.** Checking only the task's own position, which was built first. A rescale gives the writers other numbers.

**Cost.** Such an open reads the control store once more, and each former table's position.

**Test.** `test_a_new_version_notices_a_backup_...` in `python/tests/test_postgres.py`.
