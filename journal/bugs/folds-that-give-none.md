# A Python fold that gave `None` kept its old value

**Found by** reading the Python package at 3acd9cf2. dd40b911 has it too.

**Showed.** With `lambda last, order: order["coupon"]`, a window whose last order had no coupon gave the coupon before.

**Cause.** `None` means that the fold has changed its value in place, or keeps it.

**Fix.** The record fails if the value cannot be changed in place, and the function's code has no `None` of its own and calls nothing. The error says how to keep the value, and how to hold a `None`.

| turned down | why |
| --- | --- |
| Take `None` for the new value | A fold that ends without a `return` when it has nothing to change would silently lose its value |
| Refuse every `None` for such a value | The same folds are sound, and fit the type hints |

**What is left.** For a list, a set or a class, `None` always keeps the value: `seen.add(it)` gives `None` too, and may change nothing. So it does if the function has a `None`, may end without a `return`, calls another, or is no plain function.
At first calls were not counted, and the test of this fix found that a sound fold failed behind a decorator (fixes-901).

**Cost.** A fold that passed on a missing field in order to keep its value must now return that value.

**Tests** are in `python/tests/test_folds.py`.
