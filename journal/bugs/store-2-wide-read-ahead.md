# store-2: a burst of small records loaded all their large rows at once

**Found by** the test of keyed state at dd40b911.

**Showed.** 1,500 records for rows of 500 kB took a worker with 256 MiB to 612 MiB.

**Cause.** The budget for reading ahead was checked only between frames, and one frame named every row.

**Fix.** A frame has only as many rows read ahead as that budget holds, by the size of the rows that were loaded lately. The worker takes 158 MiB.

**Still open.** A step's own reads are bounded only by how long earlier steps took, so the first large rows after many small ones come as a surprise.

**Test.** `one_input_does_not_have_more_read_ahead_than_memory_holds`. `the_rows_of_one_steps_keys_need_not_fit_in_memory` is expected to fail.
