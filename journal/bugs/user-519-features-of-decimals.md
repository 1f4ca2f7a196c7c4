# user-519: features of `Decimal` amounts are floats

**Open.** Found by a test of Python jobs against the same functions in plain Python, at f3504233.

**Showed.** Ten payments of 0.10 summed to 0.9999999999999999, and a payment was less than the maximum that it had set.

**Cause.** `features::Number` is an integer or a float, and the Python binding makes a float of anything else.

**The likely fix.** Give `Number` and the stored cells a decimal with a scale. Scaling in the binding alone would mix with the floats that released jobs have stored under the same meaning, and a refusal would stop jobs that follow the manual.

**Test.** `test_features_of_decimals_are_exact` in `test_known_issues_values.py`.
