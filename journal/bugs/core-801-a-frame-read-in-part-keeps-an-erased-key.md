# core-801: a frame that is read in part keeps an erased key

**Found by** a test of erasures under load, with real processes, at ab14c33d.

**Showed.** A stage of 5 ms worked off a backlog, and a count followed it behind another `key_by`. One key's only record had been committed, and the key was erased from the count. There was no fault.
The command said "done", and the newest checkpoint still had that record, in the source's part. [The guide](../../docs/editing.md#what-tarn-cannot-erase) asks only that the key's last record has come out. With no backlog, nothing was left.
By the code, the record stays until a checkpoint follows the end of its frame. If the job is cancelled or fails before then, it stays for as long as that checkpoint does.

**Cause.** A slow task reads a large frame in parts (`tarn-worker/src/task/partial_frames.rs`), and the producer keeps the whole frame meanwhile. `Traffic::find_old_frames` in `tarn-protocol/src/traffic.rs` has the erasure wait only for the frames that were wholly taken.
It did not show when the erased stage was in the slow task itself, since an edit is not made in a step that reads a part.

**Fix.** A frame counts as old too if the earlier checkpoint has it among its consumer's `TaskMeta::begun`.

**Cost.** Such an erasure waits for the rest of that frame.

**Test.** `test_no_checkpoint_keeps_a_record_that_was_done_with_in_a_frame_that_was_not` in `python/tests/test_erasure_backlog.py`.
