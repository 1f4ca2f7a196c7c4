# heirs-801: one large record made a slow stage's next step take a minute

**Found by** a test of real processes that attacked the fix of [limits-502](limits-502-distinct-values-shrink-the-step.md). No release had this bug.

**Showed.** A stage took 20 ms for each record. After one record of 50 kB among records of 10 bytes, the next step had 2,974 records, and all output waited.

**Cause.** A step's size was its bytes. Two steps of one record each, with very different bytes and the same time, looked like a fixed cost. The budget then doubled from the large record's size.

**Fix.** Two steps show a fixed cost only if their records differ in number too. A budget at most doubles from what it was, and a larger step is tried by the smallest recent size of a record.

**Test.** `a_large_record_does_not_vouch_for_many_small_ones` in [`step_budget.rs`](../../crates/tarn-worker/src/pacing/step_budget.rs).

**Cost.** None was measured.
