# store-3: expiring or clearing a large collection loaded all of it

**Found by** the test of keyed state at dd40b911.

**Showed.** A list of 500,000 elements of 1 kB took a worker with 256 MiB to 723 MiB.

**Cause.** Each row is loaded for its link, and a deleted row kept its room until the step ended.

**Fix.** A row that is deleted straight after it was loaded gives its room to the next. The worker takes 187 MiB.

**Still open.** Each deleted row still takes a little memory until the step ends. A job with dead letters keeps each removed value until its record is done, in order to undo it, and `iter` keeps each row that it passes. A cure must let rows go within a step.

**Tests.** `rows_that_a_step_loads_only_to_delete_them_share_their_room`, and `rows_that_a_step_only_walks_over_need_not_fit_in_memory`, which is expected to fail.
