# tools-513: an interrupted savepoint left state in `TMPDIR`

**Found by** a test of the operator's tools with real processes.

**Showed.** After Ctrl-C on `tarn savepoint`, a folder with over 100 MB of state stayed for good, and no erasure reached it.

**Cause.** Only a destructor removed the folder.

**Fix.** A second process, in a process group of its own, removes the folder when the command's pipe to it closes. A signal handler would not cover a kill, and would race with the threads that write there. The folder still stays if both processes are killed or the power fails, and the guide says so.

**Test.** `test_an_interrupted_savepoint_leaves_no_temporary_folder` in `python/tests/test_erasure_reach.py`, with three signals.
Its first form failed once on crowded cores. It signalled as soon as a child existed, which can be before that has left the group, and before the command could have written any state. It now waits until the child runs.
