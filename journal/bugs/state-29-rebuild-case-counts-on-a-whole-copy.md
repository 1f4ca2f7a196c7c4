# state-29: `during-rebuild` counted on a restarted worker being sent a whole task

The case was wrong, and not the system. It is one of the long cases, which `make test` does not run.

**Showed.** With [audit-53's fix](audit-53-restarted-worker-copied-whole.md) it failed three of four runs on crowded cores, and without it neither of two. Once it wanted a rollback, though the job had been protected again 90 ms before
the second kill. Twice it waited in vain to see the copy under way.

**Cause.** It kills a primary, and relies on `--rebuild-rate` to keep the new standby's copy going for seconds. But the killed worker restarts with its disk, and is now sent only the changed rows. In one log the job
was protected 0.7 s after that worker had reached a coordinator.

**Fix.** The first victim loses its disk, and the case first waits until only the task's present holders have its last checkpoint. The second kill and the verdict are as they were.

**Test.** It passed six of six runs on crowded cores. As before, it needs the second kill to come within the seconds that the copy takes.
A first form, which waited for one checkpoint and not two, failed one of six: the job was protected in 1.7 s, probably by a former holder's copy.

**Cost.** The case takes some seconds longer. It no longer has a first victim that returns with its disk.
