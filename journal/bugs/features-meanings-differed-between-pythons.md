# A feature's meaning differed between versions of Python

**Showed.** Under 3.14, `any(...)` of a generator gained the word `is`, so an upgrade of Python would have been refused. The same source of 3.11's standard library was then compiled under each version:

| words from | functions | differ under 3.12 | 3.13 | 3.14 |
| --- | --- | --- | --- | --- |
| Bytecode | 6,823 | 153 | 162 | 239 |
| Source, on a third of the files | 1,974 | 0 | 0 | 0 |

Bytecode also hid changes: it gave no word for `and`, `or`, `True` or `False`.

**Cause.** The compiler adds tests, inverts them and fuses them with jumps, differently in each version.

**Fix.** The words come from the function's syntax tree. A rule for each of the compiler's habits would have lasted until 3.15. The text comes from `linecache`, which under `tarn run` has the kept copy and not the edited file.
A function that only takes a field now means the same as the field's name, and a number means the same with or without a name. A function with no source has only its names.

**Checked.** A job kept its counts through upgrades from 3.11 to 3.12, 3.13 and 3.14, and through a rollback after its script had been overwritten.

**Test.** `test_a_function_that_is_only_tidied_keeps_its_meaning_and_any_other_does_not`, in `python/tests/test_features.py`.
