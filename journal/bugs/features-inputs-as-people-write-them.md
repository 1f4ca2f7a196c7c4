# Features misread three things that people write

| input | what happened | now |
| --- | --- | --- |
| The range `"5M"` | It was five months, though `"1H"` and `"30D"` were refused | It is refused too. Reading it as minutes would be as wrong for someone who meant months |
| `Distinct` of a `Decimal` or NumPy NaN | It counted as a value, since only a `float` was checked | Whatever differs from itself is left out |
| `where=A \| B`, or a tuple for a field | Every record failed, which behind an endpoint gives every caller the fallback | Unions and tuples of classes work. A value that is no field or function is refused when the job is described |

**Tests.** One for each, in `python/tests/test_features.py`.
