# wide-38: each return of a slow worker made the new standbys begin again

**Showed.** In the simulator, in the review of [wide-33](wide-33-slow-worker-let-in-again.md). A worker stayed slow, and copies were held up. At each of its six returns in 100 s it took the seats of the standbys that were
copying, and it was evicted about a second later. It is never kept out for more than 30 s, so a copy that takes longer never ends, and the job stays one failure from a rollback.
Before the fix of wide-33 it did the same, but caught up before each eviction.

**Cause.** A worker that has a task's old files is preferred to a standby that is still copying, whatever its record.

**Fix.** It is not, if the latest eviction was of its host as slow, and that host has failed at least twice in five minutes.

**Test.** `a_worker_that_stays_slow_does_not_keep_taking_the_seats_of_standbys_that_are_copying` fails without the fix.

**Cost.** If such a worker has in fact recovered, the job waits for the whole copies that are under way, where its changed rows would have been quicker. Its first return still ends the copies of its first two seconds away.

**Checked.** An independent review, by reading, found no task that stays without a standby: such a worker can still be given an empty seat.

**Checked again,** by reading: the rule only withholds a preference for a seat, and ends with the next other eviction or with the host's record.
