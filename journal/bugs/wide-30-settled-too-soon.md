# wide-30: the fault suite took a job for settled just as its leader rebalanced it

**Showed.** By reading, and then by measuring; no run of the suite as it was is known to have failed by it. In three cases, the leader's first move came 840 to 984 ms
into a wait that ended at 1,000 ms. With that wait 100 ms shorter and each fault 150 ms late, as a busy machine could have it, `kill-each-role` and `pause-each-worker`
both failed: "decode-flags[0] was not on worker-4, yet went from incarnation 11 to 16".

**Cause.** The suite's, not Tarn's. `await_settled` waited for one second without a new epoch. The leader evens out the load after the same second, at its next sweep or cut.
A handover could therefore fall between a case's look at the roles and its fault, which was then blamed for it.

**Fix.** The wait is 1.5 s. The soak keeps its one second.

**Test.** With the same 100 ms and 150 ms against it, both cases passed. Each was run once with the fix and once without. No assertion has changed.

**Cost.** Half a second before each such fault.

**Second fix.** A leader that was half a second late still defeated that wait. The status now has `settled`, which says that the leader has looked for moves in this epoch and found none, with none under way and none
put off for a probation or an unproven link. The suite waits for that too. `a_leader_says_that_the_job_is_settled_only_once_it_has_nothing_more_to_move` checks in the simulator that no epoch follows it for ten seconds.

**Left.** No status can foresee a move for what is measured later, such as a worker's load after 20 s. Nor does it count the moves that [audit-51](audit-51-returning-worker-copied-whole.md) puts off for 70 s
while a worker is missing, but the suite waits until none is.

**Checked.** An independent review read what keeps `settled` false. Beyond what the suite already waited for, that is a move or a drain under way, or a newcomer whose links are unproven. The 70 s of audit-51 do not.
With real processes and `tolerate` at 0, 1 and 2, it was true as soon as the old wait ended in all 21 tries: after a start, a kill, a pause, a return, a new leader, a drain and a scale.
Fifteen cases of the suite ran to their end at a load of 200 to 400, and none timed out in this wait. Twelve passed. `cut-leader` and `cut-from-kafka` failed after starved workers were evicted as slow.
`corrupt-state` failed because the worker that found damage named a file `table.incoming-...`, and not one of the damaged tables. That is [state-30](state-30-damaged-table-named-as-it-was.md). The other long cases have not run to their end with this wait.
