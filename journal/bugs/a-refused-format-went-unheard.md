# `tarn upgrade` waited for a coordinator that had been refused

**Found by** an existing test of releases, at 28064712. It was in no release.

**Showed.** A new coordinator of an earlier stored format was refused, and exited. `tarn upgrade` waited for it without end, where it should have given the refusal.

**Cause.** The coordinator read the job's record once before it awaited its turn. That read failed, and only a refusal during the wait is told to the running job.

**Fix.** That first read no longer fails the start, so the refusal comes during the wait.

**Test.** `so_it_does_on_a_cluster_where_it_also_says_why_new_processes_were_refused`, which hung without the fix.
