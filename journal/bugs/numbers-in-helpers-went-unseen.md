# A changed number in a feature's helper kept the old sums

**Found by** reading the fix of fixes-1.

**Showed.** `RATE = 3` became `RATE = 4` in a function that a feature calls, and the upgrade was accepted.

**Cause.** Such numbers counted only by their names, since a value may differ between processes.

**Fix.** They count by the source that defines them, through imports, classes, defaults and enclosing functions (`python/tarn/_numbers.py`).

**Cost.** A number that a helper gets from the job's arguments or its environment stays unseen.

**Test.** `test_a_number_that_a_helper_names_counts`, in `python/tests/test_feature_checksums.py`.
