# fixes-103: one record from the future dated a periodic timer for good

**Found by** the test of [rust-9](rust-9-dates-of-timers.md)'s fix, before any release.

**Showed.** A record of 2096 started a periodic clock timer in Python. All the punctual records that it flushed later went to a window in 2096.

**Cause.** Each timer passed its record's time on to the next.

**Fix.** A time over an hour ahead of the clock counts as the watermark, if there is one and it is not so far ahead itself. A clock timer that has given something passes on only the watermark.

**Cost.** Two comparisons for each call. All that one call gives still has one time, whichever records it was made of.

**Test.** `python/tests/test_punctuality.py`.
