# storm-1 and storm-2: the side that was cut off evicted the sound side

**Found by** the test of storms of faults, at dd40b911.

**Showed.** Hosts answered the leader's zone with TCP resets, and the job rolled back (storm-1). A spare on the smaller side of such a cut took the lead, and evicted every sound worker (storm-2).

**Cause.** A reset was taken for a death, and left that member out of every majority. [The roll call](audit-8-leader-whose-connections-are-reset.md) could be answered by a host of the leader's own side, or by one that the cut had yet to reach.

**Fix.** Workers report which of their links have been reset. A coordinator believes a reset once most of the hosts that were linked to that worker have had one, unless those are all in one other zone that lacks a majority (`health/resets.rs`).
Any other reset counts as silence, so a cut that rejects ends as one that drops does. The roll call is gone.

The simulator's new cuts showed a third way. A spare bid because it had heard every member in the last 500 ms, though not since the cut, and evicted the majority before another spare might bid.
It must now have heard each within two heartbeats, and a new leader in the minority gives the others a second.

**Not taken.** A roll call that needs a majority: when the first host rejects, the others still answer. It was not built.

**With real processes.** The first reproducer no longer showed the bug on the test machine, in 12 cuts, since all resets came within about 8 ms. With the hosts' rules 20 ms or more apart, 3 of 5 cuts rolled the job back before the fix, with waits of up to 3.1 s.
After it none of 6 did, and the worst wait was 0.64 s. On two hosts, 12 cuts cost no rollback and at most 0.42 s. Either host may be the one that stays.

The two reproducers passed four of five runs, and their controls passed. In the other, storm-2's job stood still for about 43 s, from a second after it had evicted the right hosts and was protected again. Output was right.
The machine's load was near 400, and gateways outside the cut had 416 requests unconfirmed by Kafka, so the stores had probably stalled. The processes' logs were not kept, so that is not proven.
None of 78,000 new seeds failed: 30,000 under each rule of finality, and 6,000 each with an operator, in zones and as drills.

**Cost.** A takeover after a crash waits for the reports of half of the worker's peers. Where half of the hosts or more die at once, or one of two equal zones, it waits for their silence, 250 to 500 ms, or a second if the leader died too.
A rollback after most hosts have died starts 1 to 2.5 s later, unless they are restarted under their names: with all workers and the leader killed, after 3.2 s in place of 0.7.
Six kills of one of four hosts cost 0.34 to 0.78 s before and 0.16 to 0.61 s after, in one run each on a crowded machine. Reports have a list in place of the roll call.

**A mistake on the way (fixes-501),** found by the test of this fix. One crash waited for its silence if all survivors were in one other zone, even the larger. Such a zone would win any cut, so it now needs no other witness.

**Test.** The simulator's `resets.rs`.

**The reproducer** needs an adapted copy whose `Service` says `only_reads`, which no longer has a default. So does that of storm-2.
