# tools-503: a longer lag counted as history at once

**Found by** a test of upgrades on real processes, at f3504233.

**Showed.** One upgrade raised the `lag` of features that go by the clock, and the next added a range of ten minutes. A card that had been removed as idle before both got a count of 1 for 6, in place of `None`.

**Cause.** The plan says how much history a version would keep, and the next upgrade took that for how much was there. A key whose records have times leaves a trace when it is removed, but one that goes by the clock does not.

**Fix.** Such a stage notes from when each feature is whole whenever its history grows, by its lag too.

**Test.** `test_a_longer_lag_brings_back_no_key_that_was_removed_as_idle` in [`test_filling_histories.py`](../../python/tests/test_filling_histories.py).

**Cost.** One entry in the stage's meta for each such feature.
