# A request that got 409 was scored

**Found by** the test of the manual's caveats at dd40b911.

**Showed.** A request was filtered out. After `remember` its id came with another body, which got 409 and was scored.

**Cause.** The last stage could not tell whose the next answer would be, so it refused what the first stage had admitted.

**Fix.** Only the first stage refuses. The answer's [cause](known-108-answers-matched-by-id.md) says whose it is, so the caller gets it.

**Test.** `a_corrected_request_is_answered_once_its_id_is_free`, in `crates/tarn/tests/serving.rs`.
