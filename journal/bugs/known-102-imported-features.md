# An import threw a feature's history away

**Found by** the test of the manual's caveats at dd40b911.

**Showed.** A function was tidied, and the savepoint's table was imported. The sum was 1 and not 1,001, with no warning.

**Cause.** The stage starts a feature empty if a key's history has another name or meaning for it. Upgrades check the plan first, and an import checked nothing.

**Fix.** Each imported history is checked against the plan. Another meaning, a repeated name, a misspelt name and a renamed feature are refused, with the file and the row. A feature that the job has only removed is accepted, since keys that have not come since still have it.

**Test.** `test_an_import_that_would_lose_a_feature_is_refused`, in `python/tests/test_forgetting.py`.
