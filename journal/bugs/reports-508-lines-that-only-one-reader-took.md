# reports-508: a backfill and its live SQL job took different lines

Found by a test of faults that users of other systems have reported, at f3504233.

**Showed.** Only the live job took an object or a number for a `TEXT`. Only the backfill took 1 for a `BOOLEAN`.

**Cause.** Each had its own rules for values.

**Fix.** Each falls back on the other's code. See [one reader](../one-reader.md).

**Test.** `test_one_reader.py`.
