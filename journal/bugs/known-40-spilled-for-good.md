# known-40: a state that has spilled stays slow for good

**Showed.** In [`neighbours`](../recovery.md#why-neighbours-missed), failures left fewer workers with all the copies, and their states spilled. The job then did 51,000 a second
under a load of 70,000, and never caught up.

**Cause.** While the rows do not fit, reading and spilling them is the price of going on at all. But two switches in `tarn-state` also went one way only. After the first
eviction, a key that is not in the cache was looked for on disk (`holds_all`), even once every row was back. And after the first spill, snapshots write tables and
merge them, where they wrote dumps (`has_spilled`). A new standby resets the first if the rows fit, but is sent the tables, and so inherits the second.

**Fix.** A state counts the rows that it evicts, less those that it reads back, and leaves the disk alone while that is zero. The count can be too high, and never too low. What was read ahead
is dropped at zero: a step then adds keys without claiming them, and an old "absent" would later hide a row.

A row came back only when it was used, though, so one cold row kept the reads going, and a state that was opened without all its rows had no count. So a state whose rows seem to fit again now reads its store in the background,
a page at a time, and takes in the rows that the cache lacks (`refill.rs`). While nothing is evicted, the store cannot change under a key that the cache lacks, so after the last page the count is zero. An eviction, or too little room, ends the attempt.

The second switch went with RocksDB. A state now has [files of one kind](../patches.md) whether or not it fits, and spilling only loads their indexes. Once every row is back,
the state frees the indexes and stops merging. A standby gets its rows back too. While the rows do not fit, reading them is still the price of going on.

**Test.** `a_state_that_has_spilled_leaves_the_disk_alone_once_every_row_is_back`, `so_is_one_that_is_made_while_every_row_is_back_in_memory`, and new events in the model's random histories.
`a_state_that_has_spilled_leaves_the_disk_alone_once_it_fits_again` fails without the refill, and the test in `refill.rs` if an eviction does not end it.
`a_state_that_has_spilled_costs_what_any_other_does_once_it_fits_again` covers the second switch.

**Cost.** The count was not timed by itself. It is an addition for each eviction and a subtraction for each row that is read back, beside a write or a read of RocksDB. A state that has never spilled compares a number where it tested a flag.
A refill asks the scheduler for its turns, takes in 256 KiB in a round, and fills memory that was free with rows that may be cold. It begins only after one read for each 16 KiB that are stored, with no eviction meanwhile.
A state that does not fit took no more CPU than noise hides ([the runs](audit-57-freed-memory-is-kept.md)). No format or message has changed.

**Checked.** For the count, a second reader followed every way into and out of the cache and the store, and found none that makes the count too low. Rows reach the store only through the cache, or with
files that are adopted, which leaves no count. The model gained scans of both copies, reads of one key at a time and `retain`, and passed about 1,300 histories. It fails if one eviction is
not counted, and if a standby's whole row is counted as read back. The test in `ahead.rs` fails if what was read ahead is kept at zero.

**The refill, checked.** A second reader found no way for a key to leave the cache, while the store has it, that is not counted as an eviction, and none for a row that was read ahead to outlive a page. A stress test, which was not kept, took room from a primary and its standby
and gave it back, amid writes, deletions, reads ahead, snapshots and trades. In 240 finished refills of both, and others that were cut short, every read and every scan agreed with a map. An earlier form of it ran out of time twice, probably waiting for a busy cache to shrink, and showed no wrong row.
Real workers with spilled states ran in [audit-53's rounds](audit-53-restarted-worker-copied-whole.md). By reading, cold rows that have come back count as any others, so a larger neighbour that grows may spill sooner than it would have.
