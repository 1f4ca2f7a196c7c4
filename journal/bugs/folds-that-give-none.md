# A Python fold that gave `None` kept its old value

**Found by** reading the Python package. dd40b911 has it too.

**Showed.** With `lambda last, order: order["coupon"]`, a window whose last order had no coupon gave the coupon before.

**Cause.** `None` also meant that the fold had changed its value in place, or kept it. Both give the same result from the same value.

**Fix.** Each fold has one way, which is fixed before the job starts (`_folds.py`). A result that would mean something else in another way stops the job (`Fold::apply`). No stored byte changes.

| way | chosen by | stops at |
| --- | --- | --- |
| In place | A start that can be changed in place | A new object |
| New value | Any other start, or a return hint that rules out `None` | `None`, unless the value was `None` or the call has changed it |
| Any value | `returns=True` | `None` from a call that has changed the value in place |

A merge of changeable values may give either, since without `returns=True` no such value is ever `None`.

The first plan had neither the hint nor the two exceptions. It stopped `def add(old: Sums, it) -> Sums`, which has already said what it does, and a fold that only marks a window with `None`.
The hint then had to be just the value's class, which still stopped `-> Self`, `-> Sequence[int]`, `-> dict` for a `Counter`, and any fold with a parameter whose type is imported only for type checking.
The first plan also made a new wrong answer. Someone who adds `returns=True` for the fold's sake, and leaves a merge that ends with `earlier.extend(later)`, would have got windows of `None`.

| other cure | what it breaks |
| --- | --- |
| Fail the record if the value cannot change in place, and the function's bytecode has no `None` to return. This was built, and undone | It is a guess. The test of that fix found that a sound fold failed behind a decorator or a lambda (fixes-901) |
| Take `None` for the new value | A fold that ends without a `return` when it has nothing to change would silently lose its value |
| Let a fold give new lists until it first gives `None` | It takes a bit in each stored window, and a window whose only results are `None` would still give its start in silence |

**Cost.** Two kinds of sound fold now stop, and are told what to write: `lambda old, it: old + [it]` with no hint, and one that keeps a number or a text by giving `None`.
Each is just what a wrong fold looks like until it has given both kinds of result.

**Tests** are in `python/tests/test_folds.py`. All 26 fail on 519d9e4a, if `returns` is left out there.
