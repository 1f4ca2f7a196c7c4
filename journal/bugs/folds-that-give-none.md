# A Python fold that gives `None` keeps its old value (open)

**Found by** reading the Python package. dd40b911 has it too.

**Shows.** With `lambda last, order: order["coupon"]`, a window whose last order has no coupon gives the coupon before.

**Cause.** `None` also means that the fold has changed its value in place, or keeps it. Both give the same result from the same value.

| cure | what it breaks |
| --- | --- |
| Fail the record if the value cannot change in place, and the function's bytecode has no `None` to return. This was built, and undone | It is a guess. The test of that fix found that a sound fold failed behind a decorator or a lambda (fixes-901) |
| Take `None` for the new value | A fold that ends without a `return` when it has nothing to change would silently lose its value |
| Refuse every `None` for a value that cannot change in place | The same folds are sound, and fit the type hints |

Only another signature would end it, with one way to give a value and another to change it.

**Tests** are in `python/tests/test_folds.py`. The last is expected to fail.
