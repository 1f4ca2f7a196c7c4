# wide-501: a tolerated fault voids a checkpoint

**Open.**

**Found by** a run at full size, whose rollback read input that was 111 s old, with a checkpoint interval of 30 s.

**Showed.** On one machine, a worker was killed during each checkpoint. None completed for 45 s, while output never paused for over 0.6 s. The next rollback failed, since retention had deleted its input.

**Cause.** Only a primary has its task's state as of a checkpoint's cut. If its worker dies before the part is stored, all parts are given up. Nothing bounds how often, and nothing compares the last checkpoint's age with the retention.

**What a fix needs.** A standby must be able to upload that part. It marks the cut today, but its later changes overwrite the rows in its cache. So it would have to sweep at each checkpoint, or hold later changes back, and keep the cut's tails of channels too. No attempt has been made.

**Test.** `a_checkpoint_outlives_the_death_of_a_primary_that_owes_a_part` is expected to fail.
