# fixes-3: a loosely hinted key fails an upgrade (open)

The test of the fixes at 9ba9b581 found it. dd40b911 does not have it.

A key such as `price: float = 0` is stored as an `int`. The fix of lifecycle-6 compares stored keys with the new version's hint, and takes that for a change of type.
The old plan has no hint, so it cannot be told from a real change of `int` to `float`, which would lose every key's state. The fix stays, since that loss is worse.
A cure is to store each key's hint in the plan, and to accept an unchanged one.

The test is `test_a_key_that_fits_its_hint_only_loosely_goes_through_an_upgrade`, which is expected to fail.
