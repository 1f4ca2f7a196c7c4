# tools-605: `tarn recover` never gets past two large parts with wrong bytes

**Found by** a test of the operator's tools with real processes, at 446ea3de.

**Showed.** Two tasks each had over 64 KiB of waiting lookups, so their metas were objects of their own. One bit was flipped in each. If the tasks were sinks, eight tries of `tarn recover` all said "cannot tell what would be given up". If they were not, each try gave up one task and failed for the other, in turn. With one damaged meta, the job recovers.

**Cause.** `flaws` compares only the length of such an object. `assess` in `tarn-coordinator/src/operations/damage.rs` reads it only for the task that failed and for the last waiver's `lost_states`, so it forgets that waiver's `lost_parts`. `Assessment::part` in `losses.rs` fails at a sink's or a source's damaged meta that has not been given up.

**Fix.** The assessment carries the last waiver's `lost_parts` over, and looks first at the parts of all sources and sinks, which it has to read anyway. To read every task's part could take longer than the command waits, so another task's damage is still found by its worker, one failure at a time.

**Test.** `test_recover_gets_past_two_large_parts_with_wrong_bytes` in `python/tests/test_recoveries.py`.
