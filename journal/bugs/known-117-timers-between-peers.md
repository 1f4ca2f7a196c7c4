# known-117: a sorted record overtook earlier timers

**Found by** the check of admitted limits at dd40b911.

**Showed.** A record set 20,000 timers in the past, and its peer saw 16,386.

**Cause.** A step's budget of timers ran out between two records of one instant, where a step cannot end.

**Fix.** The budget does not apply before a record whose key has just set overdue timers. Beyond 4,194,304 of them the job fails, and names the cause.

**Cost.** Such a step is longer.

**Tests.** `python/tests/test_punctuality.py`.
