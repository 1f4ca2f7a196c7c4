# fixes-3: a loosely hinted key failed an upgrade

**Found by** the test of the fixes at 9ba9b581. dd40b911 does not have it.

**Showed.** A key such as `price: float = 0` is stored as an `int`. A higher version of the unchanged job failed as it started.

**Cause.** The fix of lifecycle-6 held stored keys against the new hint, and could not tell whether that had changed.

**Fix.** The plan has the hints (`Terms::hints`). Stored keys are held only against a hint that has changed.

**Cost.** Plans of dd40b911 have no hints. So a job with such a key must come to this release at its old version, and only then raise that.

**Test.** `test_a_hint_that_has_not_changed_need_not_be_true`, in `python/tests/test_changed_hints.py`.
