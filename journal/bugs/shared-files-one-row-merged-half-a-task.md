# shared-files: a checkpoint after a takeover uploaded a third of the state

**Found by** the fault case `shared-files`, which failed twice on crowded cores.

**Showed.** "More than the changes were uploaded": 51 to 211 MB, against a limit of about 48. With four runs at once on four cores, dd40b911 failed 3 of 12 and 0ad24a04 1 of 12. No answer was wrong.

**Causes.** Every object of those runs was noted as it appeared, with its checkpoint and task.

| failure | what it was made of |
| --- | --- |
| 106 MB | 80 MB went up before the kill, for a checkpoint that the kill ended. They were merges of the preload |
| 117 MB | Likewise, at least 105 MB. The checkpoint after the kill took 0.3 MB |
| 58 MB | In a calm job, one task merged 44 MB. Its primary was killed 1.6 s after that upload, and the standby still had the files from before, which the store had pruned |
| 211 MB | 95 MB were for a checkpoint that began before the kill. And a standby that was checkpoints behind uploaded its whole task |

1. **The system.** A store with over twenty runs merged those that were most alike, however large. After a load those are twenty spills, which make half of the task. Each checkpoint adds a small run, so that merge came at any later moment.
2. **The case** says that little changes, but killed a worker one checkpoint after the preload. On slow cores the preload is then still being merged, and the count includes checkpoints that were given up. In three of the four failures the limit was spent by a checkpoint that began before the fault.

**Fix.** Such a merge takes at most a tenth of its store, or 2 MB. So even if all tasks merge at once, that is under the case's sixth.

The case keeps its first kill, and checks the takeover and every answer, but not the bytes. It then waits until a checkpoint moves under a twentieth of the state, and makes all its earlier kills with the same limit.

**What is left** is [state-47](state-47-compacted-files-are-sent-whole.md): merged files are sent whole, and a standby that takes over before it has fetched the last checkpoint uploads its own files.

**Not chosen.** Letting a merge stop halfway: its inputs would stay on the disk beside its outputs. Having a new primary fetch the last checkpoint from the store: that moves as many bytes, while the job is not protected.

**Cost.** Bytes merged for each byte appended, in a store of about 20 MB:

| batches | a load, before | after | random overwrites, before | after |
| --- | --- | --- | --- | --- |
| 45 | 1.00 | 0.80 | 2.08 | 2.10 |
| 200 | 1.55 | 1.74 | 3.20 | 2.83 |
| 2,000 | 2.86 | 3.08 | 4.31 | 4.10 |

**Tests.** `one_more_row_never_has_much_of_a_load_merged`, in tarn-segments' `upkeep.rs`. Without the fix one row has 1.99 of 4.07 MB merged. The case passed 40 of 40 runs, five at once on four cores. That is with both changes, since the fix alone does nothing for the second cause.
