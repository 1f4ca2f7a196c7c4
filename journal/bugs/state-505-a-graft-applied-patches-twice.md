# state-505: after one takeover, a checkpoint could not be read

**Found by** a test of large state on real processes, in which every record checks all that the last one left.

**Showed.** A standby that was still fetching files took over. Its next checkpoint completed, and the one before was pruned. Both copies then exited with "a patch does not fit the row", and `tarn recover` could only give up the task's state. Nothing had been damaged.

**Cause.** The [graft](../merging-without-files.md#a-standby-that-is-promoted-before-it-has-followed-a-checkpoint) was a second way to switch a store's files. It left out three steps of the first. One of them counts the backlog's pieces that the new files include, so those pieces were applied twice, to rows that had shrunk since.

**Fix.** The graft is deleted. A primary's snapshot has the files that it reads. And no part is stored until it has been [proved](../keepers-and-proofs.md#the-proof), so that another such slip costs a rollback and not the state.

**Not chosen.** Raising the count of pieces is one line. But the skipped pieces would then be missing from the trail, and a worker that returned would be sent runs with a gap. Patches of equal length still fit, so its rows would be wrong in silence.

**Cost.** After such a takeover the new primary uploads its own files, and its new standby copies them. That is [state-47](state-47-compacted-files-are-sent-whole.md). The graft's gain had never been measured.

**Test.** [The seeded test](../keepers-and-proofs.md#the-seeded-test), and `no_part_is_stored_of_a_snapshot_whose_patch_does_not_fit_its_row`.
