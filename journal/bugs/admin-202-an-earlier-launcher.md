# admin-202: under dd40b911's launcher, an upgrade ran the old script, and an erasure left keys (and admin-203)

**Found by** the test of the operator's tools at 0ad24a04.

**Showed.** `tarn upgrade -- python ./job.py`, typed in another folder, ran the launcher's own `job.py`. `tarn erase` said that it was done, though a retired worker's folder had the keys.

**Cause.** Both fixes were in the launcher, which stays the build that it was through an upgrade.

**Fix.** The commands ask whether the launcher is of an earlier release. `tarn upgrade` then refuses to start other code. At first it [made the paths absolute itself](../typed-failures.md#old-launchers-and-old-formats). `tarn erase` erases what it can, and fails with the remedy.

**Cost.** One more request for each command.

**Test.** `python/tests/test_old_launcher.py`, with a stand-in for that launcher.
