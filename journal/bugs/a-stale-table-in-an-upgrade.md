# An upgrade of a stopped job did not load its stale table again

**Found by** reading the code, and then shown with a real broker and separate processes.

**Showed.** A job was stopped for longer than its topic keeps tombstones, and its processes stayed up. Their successors took it over, and it failed with "may have missed deletions".

**Cause.** A successor skips the checks of a plain start, and this was one of them.

**Fix.** A successor that finds the job stopped already makes the check, once it has begun to dismiss the old processes.

**Test.** `test_an_upgrade_of_a_stopped_job_…` in `python/tests/test_tombstones.py`.

**Cost.** One more read of the control store at a successor's start. If the table cannot be loaded again, the refusal comes after the stopped job's processes have gone.
