# protocol-4: a worker whose disk had stopped was never replaced, and checkpoints ended in silence

**Showed.** One worker's disk was frozen while the state fitted in memory. In 120 s no checkpoint completed, nobody was evicted, and there was no warning.

**Cause.** Only background threads touched the disk, and only the event loop was watched.

**Fix.** A worker syncs one byte every two seconds (every second since [wide-34](wide-34-stopped-disk-under-spilling-state.md)). If none has ended for 20 s it warns, and tells the leader, which treats the disk as a full one: it evicts
the worker if the others have room, and gives it no copies, even in a rollback. The worker does not exit by itself, since a disk that all share would then cost every copy.

**Test.** `a_worker_whose_disk_is_stuck_is_replaced_and_given_nothing_unless_all_disks_are`, `a_rollback_puts_nothing_on_a_disk_that_is_stuck`, and
`a_disk_is_stuck_from_twenty_seconds_into_a_write_until_that_ends`.

**Cost.** A thread and a sync every two seconds for each worker, and one more flag in its account of its disk. A disk that takes 20 s over a sync costs a takeover.

**Checked.** An independent review reran the case, which passes. It hung every worker's probe at once, and found [state-26](state-26-shared-disk-cost-a-worker.md). It added
`a_worker_whose_disk_finishes_no_write_holds_nothing_until_it_does`, which follows one real worker from the warning to its return.
