# On crowded cores, the busiest worker was evicted as slow

**Showed.** In fault runs on 32 cores at a load of 400 to 570, a sound worker was evicted as far too slow every 3 to 15 s. It had lost 70 to 97% of its time, and used 22 to 85‰ of a core where the average was 12 to 38‰.

**Cause.** Only a worker that has work can lose time, so the idle median does not cancel crowding. A worker that got its fair share was excused, but only from 150‰ of a core, which nobody got.
The earlier rule had asked that two thirds of the workers lose little.

**Fix.** Once the median worker loses 10% of its time, a worker that gets 80% of the average share or more is not slow. One that gets less still goes.

**Test.** Two rows of `starvation`, in `coordinator/health/tests.rs`. The 10% was not tuned with real processes.
