# store-3: expiring or clearing a large collection loaded all of it

**Found by** the test of keyed state at dd40b911.

**Showed.** A list of 500,000 elements of 1 kB took a worker with 256 MiB to 723 MiB.

**Cause.** Each row is loaded for its link, and a deleted row kept its room until the step ended.

**Fix.** A row that is deleted straight after it was loaded gives its room to the next. The worker takes 187 MiB.

That left `iter`, which kept each row that it passed, and jobs with dead letters, which copied each removed value in order to undo the removal.
Now a step keeps the rows that it only reads until it has loaded a sixteenth of the memory for state. And once a record has overwritten 256 KiB, a value that the disk has is not copied: an undo reads it again.

In one run with the worker confined to 384 MiB, page cache included, it peaked at 134 MiB through a walk over that list, and at 283 MiB as it cleared the list. That job had no dead letters.
The clearing was one step of 40 s, on a crowded machine, since each row is a read of its own.

**Cost.** A second walk in the same step reads the disk again, and so does an undo.

**Still open.** Each deleted row takes a little memory until the step ends. If the record that removed a large collection does become a dead letter, all of the collection comes back into memory in that step.
Both need what [store-2](store-2-wide-read-ahead.md) does: a step that can let go of rows which it holds.

**Tests.** `rows_that_a_step_loads_only_to_delete_them_share_their_room` and `rows_that_a_step_only_walks_over_need_not_fit_in_memory`, in tarn-state's `ahead.rs`, and the two tests in tarn's `rows.rs`.
