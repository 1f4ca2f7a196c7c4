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
Processes of different builds refuse each other, unless the operator says that they have the same logic. By reading, one of an earlier build then hangs up on either message, and that worker is taken for dead.

Deaths are still forgotten if every coordinator is restarted between two of them. And only a leader can count the fifteen rollbacks that get a job nowhere, since that takes the frontier.
