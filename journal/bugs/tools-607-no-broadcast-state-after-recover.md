# tools-607: an emptied task gets no broadcast state from one that is restored from a disk

**Found by** a test of the operator's tools with real processes, at 446ea3de.

**Showed.** The checkpoint store lost its files, as under a lifecycle rule, and one worker lost its disk. After `tarn recover`, one task had all its state from the other disk, with 3,000 rules. The emptied task judged its cards by no rules, new cards too, with no warning. If the store has lost only that task's files, it gets all the rules.

**Cause.** `sound_sibling` in `tarn-worker/src/restore/salvage/siblings.rs` passes over every task in `lost_states`, though such a task may be restored after all. With none left, `state_of_lost` gives an empty state.

**Fix.** If a waiver names every task of a vertex with broadcast state, each that is restored from a disk writes its objects to the store again, and each says there how it has fared (`salvage/donors.rs`). An emptied task waits for one that was restored.
If none is, the state is gone, and the list of losses says so beforehand. The same holds while the job is reshaping, since heirs read only the store.

**Cost.** Such a task uploads its state before it starts, where it had done so for its next checkpoint.

**Test.** `test_an_emptied_task_takes_broadcast_state_from_one_that_is_restored_from_a_disk` in `python/tests/test_recoveries.py`.
