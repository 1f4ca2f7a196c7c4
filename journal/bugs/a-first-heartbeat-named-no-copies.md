# A worker's first heartbeat named none of its local copies

**Found** when `upgrades_in_a_row_keep_every_count_and_timer_and_download_nothing_unless_keys_move` failed in 2 of 40 runs on a crowded machine.

**Showed.** After an upgrade, one of two workers restored nothing. The other was given all tasks that had state, and downloaded one that its neighbour had on disk. A rollback or a restart could do the same.

**Cause.** Heartbeats have a thread of their own, which sent an empty report until the event loop had made one. The leader places the tasks as soon as the last worker has spoken, and took that worker's disk for empty.

**Fix.** The first report has the copies that the worker has found. It has found them before that thread starts, so this costs nothing.

**A wrong guess.** That the test asked too much of a crowded machine. It is unchanged.

**Test.** That test, which shows the bug only by chance, since nothing outside a worker can hold up its event loop's start. A script of its first two upgrades, six at once on four crowded cores, failed in 5 of 48 runs before the fix, and in none of 96 after it.
