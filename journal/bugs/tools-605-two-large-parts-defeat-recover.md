# tools-605: `tarn recover` never gets past two large parts with wrong bytes

**Found by** a test of the operator's tools with real processes, at 446ea3de. It is open.

**Showed.** Two tasks each had over 64 KiB of waiting lookups, so their metas were objects of their own. One bit was flipped in each. If the tasks were sinks, eight tries of `tarn recover` all said "cannot tell what would be given up". If they were not, each try gave up one task and failed for the other, in turn. With one damaged meta, the job recovers.

**Cause.** `flaws` compares only the length of such an object. `assess` in `tarn-coordinator/src/operations/damage.rs` reads it only for the task that failed and for the last waiver's `lost_states`, so it forgets that waiver's `lost_parts`. `Assessment::part` in `losses.rs` fails at a sink's or a source's damaged meta that has not been given up.

**Likely fix.** Read every task's part in the assessment, or carry `lost_parts` over and add each part that cannot be read.

**Test.** `test_recover_gets_past_two_large_parts_with_wrong_bytes` in `python/tests/test_known_issues_tools_recovery.py`, which is expected to fail.
