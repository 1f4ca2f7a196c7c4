# state-506: a job ran before it had read its files, so its old disks were given up too early

**Found by** a test of large state on real processes, with one rotten byte in an object.

**Showed.** The job was stopped with `--no-verify`, and started on new disks. It said `running`, so the old disks went, as the manual advised. It failed when its download reached the bad object, and no disk had the file any more.

**Cause.** A large task that goes on from a stopping point starts before its files have come, and checks only that their objects exist. `tarn upgrade` reported success at the same moment.

**Fix.** A worker reports whether a restored primary of its own still lacks files. While one does after a stop, the job's state is `recovering`, and `tarn upgrade` waits. The manual now says to keep the disks until the job is `protected`.

**Not chosen.** Downloading everything before the first step would bring back the pause of minutes that [splitting a task](../splitting-a-task.md) had ended.

**A wrong guess.** The first fix covered only heirs, which the report had blamed. But a job that starts again with the same plan is restored, and inherits nothing. The reproducer still failed.

**Cost.** `tarn upgrade` takes as long as the download. Output does not wait.

**What is left.** If that worker dies during the download, the state is `running` while its successor reads the rest. The job is not `protected` then. That is why the manual names that word.

**Test.** `a_stopping_point_that_is_still_being_read_is_shown_and_nothing_is_pruned`.
