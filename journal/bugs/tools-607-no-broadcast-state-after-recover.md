# tools-607: an emptied task gets no broadcast state from one that is restored from a disk

**Found by** a test of the operator's tools with real processes, at 446ea3de. It is open.

**Showed.** The checkpoint store lost its files, as under a lifecycle rule, and one worker lost its disk. After `tarn recover`, one task had all its state from the other disk, with 3,000 rules. The emptied task judged its cards by no rules, new cards too, with no warning. If the store has lost only that task's files, it gets all the rules.

**Cause.** `sound_sibling` in `tarn-worker/src/restore/salvage/siblings.rs` passes over every task in `lost_states`, though such a task may be restored after all. With none left, `state_of_lost` gives an empty state.

**Likely fix.** Let an emptied task take broadcast state from any task that was restored. If none was, load the table again from its source, or say among the losses that it is gone.

**Test.** There is none. One was tried, but its symptom depended on which tasks shared the disk that it removed. It filled broadcast state at `--tolerate=0`, took a checkpoint, removed one holder's disk and the checkpoint's files, and ran `tarn recover`.
