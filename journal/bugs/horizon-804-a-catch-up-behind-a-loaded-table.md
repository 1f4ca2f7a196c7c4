# horizon-804: a catch-up behind a timed table with `load_first` begins unmerged

It is open. The code from before [the horizon](../horizon.md) has it too, and more often.

**Found by** catch-ups of a Python job with no fault, at 8794b0a4 or just before.

**Showed.** A job joined 6,000 payments of 20 days with a table of 3,000 changes, whose source had a `time` and `load_first`. It then counted them by shop. Both streams were sent before the start, in eight partitions, and the payments' were skewed. The parallelism was 2.
In five runs of nine, from 1 to 696 counts were wrong. The first answers were those of quiet partitions, days ahead of the rest. None was wrong in eight runs without `load_first`, or in three with a table that had no `time`. The earlier code had 668 to 1,684 wrong in each of three.

**Cause.** This was read in the code, and is not confirmed. A source that waits for its turn reports no partitions, in `tarn-worker/src/source/backlog.rs`. The table's merge has it take part, so it says that it has read all, and offers any time.
The first task whose turn comes reads up to that horizon. Its records go on until the other task's lower report has come round.

**The likely fix.** After its turn has come, a source reads nothing until all the tasks of its merge have offered in their turns.

**Test.** None yet, since it is a race. The steps are above.
