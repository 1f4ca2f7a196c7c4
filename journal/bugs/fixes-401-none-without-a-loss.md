# fixes-401: a late record gets `None` though nothing was lost (narrowed)

**Found** by the test of the fixes to features at f791e1a9. dd40b911 gives the right count.

**Shows.** A record that is later than the lag gets `None` for a count with `where`. A stage that compares it fails.

**Cause.** The fix of known-106-lag takes an empty cell of an expired bucket for one that was cleared. A `where` leaves it empty too.

**Fix.** In part: nothing is withheld from a key with up to 32 records, which drops nothing. A cure must store what was cleared.

**Test.** `test_sound_values.py` has the fixed case. What is left has none yet.
