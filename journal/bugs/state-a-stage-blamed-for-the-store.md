# A job fails for good if the checkpoint store hangs while primaries lack files (fixed)

No output was wrong, but the job needed an operator, and the error named the user's code.

**Showed.** Three workers with 48 MiB each and 123 MiB of state lost their disks, and restored [lazily](../one-way-to-copy.md). A proxy then held back every answer of the store for 57 s.
With `--silence 400ms` the job failed: `stage "work" has cost the job two workers: it did not return within 48s`.
At the default, the watchdog's limit and the store client's are both about 60 s. The client gave up first in both runs there, so the workers exited and the job rolled back. Meanwhile they warned that the stage was "very slow, or in a loop".

**Cause.** A stage reads its rows while it runs. The watchdog excused it only if the kernel said that the thread was waiting for a disk. A thread that waits for the object store, or for a reader on another thread, is merely asleep.

**Fix.** The state's pool says whether a step is waiting for rows. If one is, the warning names the disk and the store, and the worker exits without a strike against the stage. Rows that are cached, or have been read ahead, cost nothing more.

A shorter timeout on the store's reads was the other option. It would have won the race only for some values of `silence`, and would have ended workers in shorter outages.

**Test.** `a_step_that_waits_for_the_object_store_can_be_told_from_one_that_hangs` checks what the pool says. No test has real workers wait out the watchdog. By hand, the same outage then ended with all 27,000 outputs right, 17 s after the store returned.

**What was left.** The wait still held up the worker's whole event loop, and the status showed no progress of the downloads. The fix of [state-48](state-48-lazy-restore-holds-the-loop.md) ended both.

**Also tried, with every output right.** A Python job's rows grew, shrank, and were deleted and made again, beside lists, maps and timers. Each output was compared with a model.

| Case | Outputs |
| --- | --- |
| 72ae7e51 stopped it with its state in RocksDB. It went on at parallelism 3, 5 and 2, with four kills just after each start | 140,000, and 30,000 timers |
| One worker's folder was copied over another's, and then workers were killed, some with their files | 210,000, and 16,000 timers |
| The same, and the workers were scaled between two and six | 210,000, and 16,000 timers |
| Seven workers in a row lost their disks while standbys still lacked files, with a checkpoint every second. Each was a takeover | 191,000 |
| A worker's disk was filled up, and later freed | 57,000 |
