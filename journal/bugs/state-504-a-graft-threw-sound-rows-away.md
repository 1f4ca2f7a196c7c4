# state-504: a primary that had every row gave them up for one lost object

**Found by** a test of large state on real processes, with a bucket that loses objects.

**Showed.** A standby took over before it had fetched the last checkpoint's files, and the bucket then lost one of that checkpoint's objects. The new primary exited with "the local disk failed", and the rollback failed on the lost object.

**Cause.** During a [graft](../merging-without-files.md#a-standby-that-is-promoted-before-it-has-followed-a-checkpoint), a snapshot named the checkpoint's files before they had come, and so did the local copy. No list named the worker's own files, so its next process removed them.
The upload tried to mend the object from a file that was only in that object, and the failure was taken for the disk's.

**Fix.** The graft is deleted, as for [state-505](state-505-a-graft-applied-patches-twice.md). An upload sends only files that are on the disk, and a lost object has an error of its own, which does not blame the disk.

**Test.** [The seeded test](../keepers-and-proofs.md#the-seeded-test).
