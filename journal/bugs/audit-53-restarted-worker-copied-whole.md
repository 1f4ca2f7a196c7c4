# audit-53: a worker that returns can be sent whole tasks (fixed)

It is what was left of [audit-51](audit-51-returning-worker-copied-whole.md). It breaks P23, and costs time and traffic. No output is wrong.

**Showed.** In the simulator, a worker that was killed for a second began its former standbys from its disk, but fetched snapshots for its share of primaries.

**Cause.** Of a state that fitted in memory, a restarted worker has only its local copy of the last checkpoint. The primary that replaced its own knew the changed keys only
from the takeover on, which is later. Once another checkpoint had completed, the worker offered no such copy at all.

**Fix.** At its first cut, a new primary asks its state for the keys that have changed since the last complete checkpoint (`key_log.rs`), and puts them at the front of its list. A worker keeps its copies of earlier
checkpoints until it has joined, and offers the earliest. The leader seats it for those if it is expected back. No message and no stored byte has changed.

**Why no key is missing.** The log is the one that a chained checkpoint already rests on: it has every key that was written to this copy since a cut no later than the checkpoint. A copy that was away at that cut was afterwards sent,
and so logged, every key that changed while it was away. A key is logged before its row changes, so no snapshot is needed to read the log. One that has been cut short, or is under another task's number, gives nothing, and a snapshot
is sent. The checkpoint that is being uploaded counts too, since its cut is complete and lies between the two. An offer is only a tick, and the primary still takes none that is not in its own list.

**Test.** `a_worker_that_restarts_within_a_minute_is_sent_no_snapshot`, in the simulator, which was expected to fail. The simulator's copies now keep such a log, and seeds fail without the safeguard `InheritedKeys`.
`however_a_primary_came_by_its_state_its_logged_keys_bring_the_last_checkpoint_up_to_date` checks every row with the real log.

**Checked.** 7,000 new seeds passed, each comparing every standby's rows with its primary's at the end. In audit-57's case, standbys were too stale 120 times in about 37 kills before the fix, and never with it.
The campaign's `p23_returns` held in two of three runs. In the third, the worker was killed while tasks were being moved, and 1.2 of 2.3 MB were copied as the job was evened out afterwards. No copy was too stale there.
`local-recovery`, `chained-checkpoints`, `pause-and-return` and `kill-each-role` passed. `during-rebuild` counted on the waste that this fix ends, and has been [replaced](state-29-rebuild-case-counts-on-a-whole-copy.md).

**Checked again.** A second reader followed the real log through its bound, deletions, timers, abandoned checkpoints, rollbacks, seeded and mended standbys, repeated takeovers, new versions and other histories, and found no way to a key too few.
Four rounds of the campaign, two of them with spilled states, then struck three real workers 139 times, mostly by a kill and a restart with the disk, and often so soon that the copies which had just returned took over. All 424,114 outputs were right.
Two more mixed 52 faults with upgrades, stops and rollbacks, and broke no promise. `upgrade` and `rescale` passed.

**Cost.** Each new primary copies that list once, on the event loop, at its first cut: 16 MiB at most, within the bound that it had. That was not timed. A worker that is not a member keeps its old local copies on disk until it is.
The leader cannot tell whether a primary still has the keys, so it may seat a worker whose copy turns out too stale, and the task is then copied once more.

**What that left.** A task that has had a second new primary meanwhile is still sent whole to a worker that was paused, or whose copy is of an earlier checkpoint. So is a task that the worker did not hold, when moves were under way.
By reading, so is one whose changed keys take more than 16 MiB, an eighth of its state or a sixteenth of the worker's memory, or if a checkpoint completes between the death and the takeover and another follows.
`a_paused_worker_whose_task_has_moved_again_is_sent_no_snapshot_of_it` was expected to fail.

**The rest.** [One way to copy state](../one-way-to-copy.md) replaced the lists of keys. A worker keeps every file that the present primary still has, however often the task has moved.
The test is now `a_paused_worker_whose_task_has_moved_again_keeps_its_files_of_it`.
