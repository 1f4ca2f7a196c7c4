# waits-25: a leader that stalled now and then put the last resort off for ever

**Showed.** On crowded cores, `a_worker_that_alone_cannot_download_does_not_hold_a_rollback_up_for_ever` timed out at a silence of 200 ms. In the simulator, a worker with a task's only copy
loses the checkpoint store. Left alone, the job rolled back without it. With the leader paused for 600 ms or for 3 s in every 20 s, it had not after 200 s. Nothing was lost.
A new leader also knew nothing of the deaths that a stage had caused, so a job whose leader changed after each never failed.

**Cause.** A last copy is given up only once a suspicion has lasted 60 silences, and only the leader counted them. A worker's word that it misses a store is good for one silence, so a
leader that stalled for that long dropped the suspicion. A new leader had none. A stall restarted the count for a broken link and for a deaf worker too. And a worker's last words went to the leader alone.

**Fix.** The worker keeps a *tally*. Whenever it says that it has lost a broker or a store, and another worker hears that one, the leader tells it so. It adds up the time, a silence at most for each such word, and
repeats the sum in its hearings. So the time for which all have missed the store is not counted, and the store's answer ends the count. A leader gives a last copy up if its tally has reached 88 silences
and it is still alone. That is the 60, and the allowances that a suspicion has after a start or an outage. The leader's own count stays, and in a calm job ends first.

For a broken link or a deaf worker, the 60 silences count from the first complaint, whatever stalls of under 20 silences have followed. By reading, a spare has counted a link's complaints too. Deafness is of one leader, so a new one starts again.

A worker's last words go to every coordinator. A spare remembers the offence but keeps no ban, so if the leader changes just after the second death, it takes a third.

**Test.** The simulator's `last_resort.rs`: stalls, a leader that is restarted every five seconds, links and deafness, and the three kinds of time that must not count.
The test that first showed it has its 200 ms again, and passed 24 times of 24 on crowded cores. No stage ends a worker in the simulator, so the deaths have a test with real processes, `a_stage_fails_the_job_though_each_death_that_it_causes_is_under_another_leader`.
That and the first three scenarios fail without their fixes.

**Cost.** Two messages have a new variant at their end, `Order::Alone` and `Reach::LostAloneFor`. Nothing that is stored has changed, so `wire::VERSION` stays. Both are sent only about a worker that alone has lost a store.
A process that `--same-logic-as` has let in may be of an earlier build, so neither is sent unless both ends have the same binary and arguments.

**Checked.** An independent review found three faults, and fixed them.

- Builds do meet, in a rollout with `--same-logic-as`. A worker of the last release hung up on the leader 360 times in 44 s, at each `Order::Alone`. Hence the rule under Cost, which has a unit test at each end.
  The same run then had no hang-up, nor had a new worker under an old leader. Both resumed a job that the last release had saved.
- The tally cut short the ten seconds that a worker has to find a store again after an outage for all. So a store that came and went cost a rollback. A leader now acts on no tally in those
  ten seconds. Two scenarios of `last_resort.rs` fail without that.
- The tally spared a worker that had standbys: [waits-41](waits-41-standbys-unused-under-a-stalling-leader.md).

A worker's own pauses cost no rollback in the simulator. By reading, no death counts twice: each coordinator hears of it once, and none passes it on.
What coordinators still forgot did break promises: see [waits-42](waits-42-deaths-that-coordinators-forget.md) and [waits-43](waits-43-links-and-deafness-count-afresh.md).
