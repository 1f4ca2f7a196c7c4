# admin-209: one repeated request failed a savepoint

**Found** by the test of the operator's tools at 0ad24a04.

**Showed.** The bucket stored a file and answered 503. The repeat got 412.

**Cause.** The fix of stores-4 made each write conditional, and allowed for a lost answer only at the first.

**Fix.** Any creation that fails reads the file back, and succeeds if it has the same bytes.

**Cost and limits.** None without a fault.

**Test.** `a_repeated_creation_succeeds_and_another_fails`.
