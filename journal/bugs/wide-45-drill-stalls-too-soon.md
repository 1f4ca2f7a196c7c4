# wide-45: a drill stalled its worker before the backlog could excuse it

**The drill was wrong.** The leader's rules are unchanged.

**Showed.** `tarn-sim trace 917002891 --drilled` failed by a false alarm, in the drill `cold_backlog`. Nothing was lost, and no output was wrong.

**Cause.** In a cold job, [a backlog excuses a stall once it is a second old](../detection.md). The drill starves a worker for one to three seconds of backlog, and then hangs it.
But a starved worker's rounds are up to 167 ms apart, and its stall begins with the last of them. Here the backlog began after 255 ms, and the last round was at 1,202 ms, under 950 ms later.
The leader heard of the backlog at 505 ms and had a peer's complaint at 1,501 ms, 4 ms too soon for the excuse. So it evicted a worker whose loop had stood still for over a second, as it should.

To excuse that stall, the leader would have to wait as long for a worker that never wakes, [which looks the same](protocol-6-failure-in-a-backlog.md). That failure would then cost five seconds, not two.

**Fix.** The drill hangs the worker only after a round that it ran when the backlog was a second old. Its draws and its verdict are the same. In 2,000 runs of this drill that put off 53 hangs, each until the next
round or so, and the rest are as they were.

**Test.** `seeds.rs` has the seed. `a_cold_backlog_excuses_a_stall_once_it_is_a_second_old_but_a_young_one_does_not` holds both sides of the rule, at 25 phases of the accounts: a stall of 3.8 s after a second
of backlog evicts nobody, and a hang after 450 ms costs under two seconds. Without `ColdBacklog`, 19 of 260 seeds fail, as before.

With the starving cut to between 1,000 and 1,050 ms, the old drill failed 11 of 3,000 seeds and the new one none. In the eight that were traced, the complaint came 947 to 999 ms after the leader had heard of the backlog.
No other cause was found: 20,000 fresh drills passed before the change, and 20,000 others after it.

**Cost.** None. By reading, the second has only milliseconds to spare if both the account and the complaint are as ill-timed as they can be, so a far rarer seed may still fail.
