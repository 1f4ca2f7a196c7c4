# Answers counted records from their future

**Found by** the tests of the manual's caveats and of features at dd40b911.

**Showed.** A late payment got the maximum of one 265 s after it. And where a stage had a quantile, 71 payments that were two days ahead counted at once (serving-8).

**Cause.** An answer took the bucket that its time fell in, and sketched buckets just after it, so that it could use the cached union.

**Fix.** An answer has only buckets that end by its time. Buckets [are finer](serving-4-a-shorter-range.md) near the present, so a late record misses at most a tenth of its lateness, or of a second, or with sketches of 20 s. Each range has a second cached union, of the oldest sketches, which late records share.

**Cost.** A late record on a busy key may count too few, and reads more sketches. In Python, on one key with sketches and 100 records a second, each took 535 µs against 62 if they were up to 3 s late, and 1,487 against 648 if up to ten minutes. In order it was 42 against 37 (one run each, on crowded cores).

**Test.** `no_answer_depends_on_a_record_that_is_dated_later`, in `crates/tarn/src/features/tests.rs`. The tests of the stated error now allow an early end and no late one.
