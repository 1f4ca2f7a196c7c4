# A forged session that ended at zero overflowed

**Found by** the fuzzer of stored rows, at 28064712. It was in no release.

**Showed.** With overflow checks, closing such a session panicked.

**Cause.** A session's result is dated a microsecond before its end, and a forged row may have an end of zero.

**Fix.** The subtraction saturates.

**Test.** `fuzz::rows::rows`, which failed at its input 395 without the fix.
