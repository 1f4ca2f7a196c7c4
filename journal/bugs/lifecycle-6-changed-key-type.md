# lifecycle-6: a Python upgrade could change a key's type, and every key started afresh

**Found by.** The test of upgrades at dd40b911.

**How it showed.** `card: str` became `card: UUID`. The upgrade succeeded, and the counts began again.

**Cause.** Python keys have no shape, and an upgrade asked only whether a stored key encodes to itself.

**Fix.** Each stored key is also held against the hints of its stage's keys, by the rule that joins use. That needs no former hint, so it holds for any stored format and for savepoints.
While the version stays the same, a key may be of any type that the hint allows, such as an `int` under `float`.

**Turned down.** Hints in the plan: earlier plans have none, and any change to a hint would need an upgrade.

**Cost.** One call of Python for each row in a reshaping; not timed. A job whose hint is false must correct it.
Still unseen are a key without a hint, and the keys of a `MapState` and of broadcast state.

**Test.** `test_changed_keys.py`.
