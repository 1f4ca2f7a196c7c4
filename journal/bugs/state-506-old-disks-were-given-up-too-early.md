# state-506: a job ran before it had read its files, so its old disks were given up too early

**Found by** a test of large state on real processes, with one rotten byte in an object.

**Showed.** The job was stopped with `--no-verify`, and started on new disks. It said `running`, so the old disks went, as the manual advised. It failed when its download reached the bad object, and no disk had the file any more.

**Cause.** A large heir starts before its files have come, and checks only that their objects exist. `tarn upgrade` reported success at the same moment.

**Fix.** An heir's keeper counts on the stopping point until it has every file. While any does, the job's state is `recovering`, and `tarn upgrade` waits. The manual now says to keep the disks until the job is `protected`.

**Not chosen.** Downloading everything before the first step would bring back the pause of minutes that [splitting a task](../splitting-a-task.md) had ended.

**Cost.** `tarn upgrade` takes as long as the download, and nothing is pruned meanwhile. Output does not wait.

**What is left.** If the heir's worker dies during the download, its successor reads the new job's first checkpoint, and the state is `running` meanwhile. The job is not `protected` then. That is why the manual names that word.

**Test.** `a_stopping_point_that_is_still_being_read_is_shown_and_nothing_is_pruned`.
