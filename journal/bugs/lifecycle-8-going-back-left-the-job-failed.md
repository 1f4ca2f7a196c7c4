# lifecycle-8: `--revert-if` took down a running Python job

**Found by** the test of upgrades at dd40b911.

**Showed.** The new version stored a new member of an `Enum`. The old one could not read it, and the job stayed failed.

**Cause.** Shapes say nothing of Python's values.

**Fix.** The plan has the hints and the enums' members, and `--revert-if` is refused if those differ. If the old version fails all the same, the launcher starts the new one again.

**Cost.** `--revert-if` is also refused for a hint that only became wider.

**Test.** `test_going_back_does_not_leave_the_job_failed`, in `python/tests/test_going_back.py`.
