# user-519: features of `Decimal` amounts are floats

Found by a test of Python jobs against the same functions in plain Python, at f3504233.

**Showed.** Ten payments of 0.10 summed to 0.9999999999999999, and a payment was less than the maximum that it had set.

**Cause.** `features::Number` is an integer or a float, and the Python binding makes a float of anything else.

**Fix.** Features compute with an `Amount`, which may be a decimal with its scale, and the cells have one more variant. Python gets a `Decimal` for a sum or an extreme of such. A mean and a quantile stay floats. Floats that a released job has stored make a sum a float until they have left its range.

**Not chosen.** A new variant of the public `Number`, which would break each Rust job that matches on it. A refusal, which would stop jobs that follow the manual. An exact sum that is given as a float, since a payment would still be less than the maximum that it has set.

**Wrong guess.** That a variant at the end changes nothing. An import demanded a column for each variant, so the manual's query and every older savepoint's files were refused. A file now needs only the variants that it uses.

**Cost.** Code that multiplies such a feature by a float now fails, as it would in plain Python.

**Tests** are in `python/tests/test_feature_decimals.py`.
