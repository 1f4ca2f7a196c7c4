# fixes-707: after `--from`, broadcast keys of another type went unseen

**Found** by a test of the fixes to the operator's tools, at 19c27e41.

**Showed.** Broadcast state had the key `7`. Other code asked for `"7"`, found nothing, and ran on.

**Cause.** Keys are noted as they are decoded. At a type's first use on a thread, Tarn tries it out by decoding made-up values, and taking a share of broadcast state was such a use. So some thousand made-up texts were noted as stored keys.

**Fix.** Nothing that is decoded while a type is tried out counts as inherited state.

**Wrong guess.** Reading the code looked for a check that was skipped. A trace of the check's calls showed the made-up keys at once.

**Cost.** None.

**Test.** `test_a_job_that_was_not_stopped_refuses_another_type_of_broadcast_key`.
