# tools-604: a `reorder` that `tarn recover` has emptied waits for good

**Found by** a test of the operator's tools with real processes, at 446ea3de. It is open.

**Showed.** The part of a task with a `reorder` was damaged, and was given up. The stage that counts kept its numbers. After that, 12 of 20 cards gave no output in the minute that was watched, and the status named one of them after 40 seconds. The list of losses said nothing of it. If the task of a stage between the two is given up, all output comes.

**Cause.** An emptied `reorder` expects each key's first number, as in [known-128](known-128-reorder-waits-for-good.md). An import is refused for that reason, but a waiver has no such check, and it affects every key of the task.

**Likely fix.** Note in an emptied task's meta that its turns are unknown, and let each key's first wait end as it does after a dead letter.
That has not been built. The list of losses now names the stall and its remedy, which is no fix.

**Test.** `test_a_reorder_that_recover_has_emptied_goes_on` in `python/tests/test_known_issues_tools_recovery.py`, which is expected to fail.
