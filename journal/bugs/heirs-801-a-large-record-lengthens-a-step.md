# heirs-801: one large record makes a slow stage's next step take minutes

**Found by** a test of step budgets with real processes, at 6965e4c3. It is open, and came with [the measured fixed cost](../bounded-steps.md#the-budget).

**Showed.** A `map` took 20 ms for every record. A backlog had 5,000 records of 10 bytes, and the 26th had 100 kB. After 17 records there was no output, and no checkpoint, for the remaining 74 s of the run. The same happened behind a `key_by`.
Without the large record the longest gap was 0.4 s, and so it was with one at ab14c33d. [The guarantees](../../docs/guarantees.md#stages-that-misbehave) say that a slow stage's batches shrink for as long as that makes them quicker.

**Cause.** `measure` in `tarn-worker/src/pacing/fixed_cost.rs` goes by bytes. A step of one small record and a step of one large record take the same time, so all of it seems fixed.
`Allowance::note` in `step_budget.rs` then allows twice the bytes that were taken, which is thousands of small records. By the code, a probe that follows a large record does the same.

**Likely fix.** Take a cost for fixed only if the count of records has grown too, and let a step take at most twice as many records as the one before.

**Test.** `test_a_large_record_does_not_lengthen_the_next_step_of_a_slow_stage` in `python/tests/test_known_issues_heirs_8.py` is expected to fail.
